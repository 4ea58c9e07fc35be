#include "tests/cluster_size/cluster_size.h"

#include "client/api_client/coordinator_pool.h"
#include "harness/simulated_testbed/simulated_cluster.h"
#include "protocol/api/api.pb.h"

namespace cuckoo::test {
namespace {

std::string get_mixer_id(size_t index) { return load::NodeRef{load::Role::kMixer, index}.get_id(); }

class UnequalCluster {
 public:
  UnequalCluster(size_t mixer_count, size_t store_count)
      : mixer_count_(mixer_count),
        cluster_(simulation_, {.mixers = mixer_count, .mixers_per_rack = 5, .stores = store_count},
                 false,
                 {.adjust_mixer =
                      [this](Scheduler&, mixer::MixerOptions& options) {
                        options.thread_seat_limit = 120U << backend_.random.draw_index(3);
                      }}),
        access_(*cluster_.start_nodes()) {
    simulation_.world.run_for(6s);
  }

  void create_rooms(double load_fraction, ClusterUsage& usage) {
    double missing_seats = 0;
    for (size_t index = 0; index < mixer_count_; ++index)
      missing_seats += load_fraction * read_load(index).seat_capacity();
    std::vector<Future<Result<http::Response>>> replies;
    while (missing_seats > 0) {
      api::NewRoom room;
      room.set_seat_count(2 + backend_.random.draw_index(1 + backend_.random.draw_index(7)));
      missing_seats -= room.seat_count();
      http::Request request = api_client::make_post_request("/v1/rooms", room);
      request.headers["authorization"] = "Bearer " + access_.api_key;
      const auto& origins = access_.coordinator_addresses;
      replies.push_back(cluster_.send_http_request(
          backend_.process, origins[replies.size() % origins.size()], request, 1s));
      simulation_.world.run_for(Duration(100ms) / mixer_count_);
    }
    for (const auto& reply : replies) {
      const Result<http::Response> response = simulation_.world.wait_for(reply);
      ++(response && response->status / 100 == 2 ? usage.admitted_room_count
                                                 : usage.refused_room_count);
    }
  }

  void count_traffic(const UsageOptions& options, ClusterUsage& usage) {
    using Traffic = simulator::Network::Traffic;
    simulation_.world.run_for(options.settle_time);
    const auto before = simulation_.network.count_traffic();
    simulation_.world.run_for(options.counting_period);
    const auto after = simulation_.network.count_traffic();
    const auto compute_rate = [&](const std::string& host, uint64_t Traffic::* count) {
      return static_cast<double>(after.at(host).*count - before.at(host).*count) /
             to_seconds(options.counting_period);
    };
    for (const auto& [host, traffic] : before) {
      for (size_t index = 0; index < usage.roles.size(); ++index) {
        if (!host.starts_with(load::get_role_name(static_cast<load::Role>(index)) + "-")) continue;
        RoleUsage& role = usage.roles[index];
        role = {
            std::max(role.messages_per_second, compute_rate(host, &Traffic::sent_message_count)),
            std::max(role.bytes_per_second, compute_rate(host, &Traffic::call_byte_count))};
      }
    }
    for (size_t index = 0; index < mixer_count_; ++index) {
      const std::string host = get_mixer_id(index);
      const pb::MixerLoad load = read_load(index);
      MixerUsage& mixer = usage.mixers.emplace_back();
      mixer.seat_limit = load.thread_seat_limit();
      mixer.seat_capacity = load.seat_capacity();
      mixer.utilization = load.reserved_seats() / mixer.seat_capacity;
      mixer.heartbeats_per_second = compute_rate(host, &Traffic::sent_datagram_count);
      // Without `backend_`.
      mixer.connected_node_count = static_cast<double>(after.at(host).peer_count - 1);
      mixer.watch_count = static_cast<double>(simulation_.etcd.count_watches(host));
    }
  }

 private:
  pb::MixerLoad read_load(size_t mixer_index) {
    return *simulation_.world.wait_for(backend_.transport.call<pb::MixerLoad>(
        get_mixer_id(mixer_index), pb::MixerLoadRequest(), 1s));
  }

  const size_t mixer_count_;
  simulator::Simulation simulation_;
  simulator::Node backend_{simulation_, "backend"};
  simulator::SimulatedCluster cluster_;
  const load::ClusterAccess access_;
};

}  // namespace

ClusterUsage measure_cluster_usage(const UsageOptions& options) {
  UnequalCluster cluster(options.mixer_count, options.store_count);
  ClusterUsage usage;
  cluster.create_rooms(options.load_fraction, usage);
  cluster.count_traffic(options, usage);
  return usage;
}

}  // namespace cuckoo::test
