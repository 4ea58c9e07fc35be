// A node like `cuckoo ROLE --config FILE`, with its platform decorated by the fault switches that
// lie beside FILE. The product's binary has no fault hooks.

#include <thread>

#include "app/node/node.h"
#include "app/node/platform.h"
#include "base/log.h"
#include "harness/load/slow_cpu.h"
#include "harness/process/partitioned_connector.h"

namespace cuckoo::process {
namespace {

using namespace cluster;

thread_local load::SlowCpu slow_cpu;

void spin_for(Duration duration) {
  if (duration == Duration()) return;
  const Time end_time = platform::read_monotonic_clock() + duration;
  while (platform::read_monotonic_clock() < end_time) {
  }
}

class JumpingScheduler final : public Scheduler {
 public:
  JumpingScheduler(const FaultSwitches& switches, Scheduler& inner)
      : switches_(switches), inner_(inner) {}

  [[nodiscard]] Time now() const override { return inner_.now(); }
  [[nodiscard]] WallTime get_wall_time() const override {
    return inner_.get_wall_time() + switches_.wall_clock_offset.load();
  }
  void schedule_at(Time time, std::function<void()> callback) override {
    inner_.schedule_at(time, std::move(callback));
  }

 private:
  const FaultSwitches& switches_;
  Scheduler& inner_;
};

class FaultySocket final : public DatagramSender {
 public:
  FaultySocket(const FaultSwitches& switches, DatagramSender& inner)
      : switches_(switches), inner_(inner) {}

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    if (switches_.is_blocked(destination.port, FaultSwitches::kSending)) return;
    spin_for(slow_cpu.charge_send(datagram.size()));
    inner_.send_datagram(destination, datagram);
  }

 private:
  const FaultSwitches& switches_;
  DatagramSender& inner_;
};

class FaultyMixLoop final : public MixLoop {
 public:
  FaultyMixLoop(const FaultSwitches& switches, MixLoop& inner, bool is_first)
      : switches_(switches), inner_(inner), is_first_(is_first) {}

  void receive_datagram(Time time, const SocketAddress& source, ByteSpan datagram) override {
    if (switches_.is_blocked(source.port, FaultSwitches::kReceiving)) return;
    spin_for(slow_cpu.charge_receive());
    inner_.receive_datagram(time, source, datagram);
  }

  Time poll(Time now) override {
    while (is_first_ && switches_.hangs_first_mix_thread) std::this_thread::sleep_for(1ms);
    slow_cpu.set_load(now, switches_.cpu_load);
    return inner_.poll(now);
  }

 private:
  const FaultSwitches& switches_;
  MixLoop& inner_;
  bool is_first_;
};

/// Delays commits. One that is delayed past the timeout fails and then commits.
class SlowKeyValueStore final : public KeyValueStore {
 public:
  SlowKeyValueStore(const FaultSwitches& switches, KeyValueStore& inner, Scheduler& scheduler)
      : switches_(switches), inner_(inner), scheduler_(scheduler) {}

  Future<Result<Revision>> commit(Transaction transaction) override {
    const Duration delay = switches_.commit_delay;
    if (delay == Duration()) return inner_.commit(std::move(transaction));
    const Promise<Result<Revision>> promise;
    scheduler_.schedule_after(delay, [=, this] {
      inner_.commit(transaction).then([=](const auto& revision) { promise.resolve(revision); });
    });
    scheduler_.schedule_after(
        kTimeout, [=] { promise.resolve(Error{ErrorCode::kUnknownOutcome, "commit timed out"}); });
    return promise.get_future();
  }

  Future<Result<KeyValue>> get(std::string key) override { return inner_.get(key); }
  Future<Result<RangePage>> get_range(RangeRequest range) override {
    return inner_.get_range(range);
  }
  Future<Result<LeaseId>> grant_lease(Duration time) override { return inner_.grant_lease(time); }
  Future<Status> renew_lease(LeaseId lease_id) override { return inner_.renew_lease(lease_id); }
  Future<Status> compact_history(Revision revision) override {
    return inner_.compact_history(revision);
  }
  Future<Error> watch(std::string prefix, Revision after_revision, WatchHandler handler) override {
    return inner_.watch(prefix, after_revision, handler);
  }

 private:
  const FaultSwitches& switches_;
  KeyValueStore& inner_;
  Scheduler& scheduler_;
};

class FaultyPlatform final : public node::Platform {
 public:
  explicit FaultyPlatform(const FaultSwitches& switches) : switches_(switches) {}

  Scheduler& get_scheduler() override { return add_decorator<JumpingScheduler>(get_loop()); }
  std::shared_ptr<platform::Connector> create_loop_connector(platform::EventLoop& loop) override {
    return create_partitioned_connector(loop, switches_);
  }
  KeyValueStore& wrap_key_value_store(KeyValueStore& store) override {
    return add_decorator<SlowKeyValueStore>(store, get_loop());
  }
  DatagramSender& wrap_media_socket(DatagramSender& socket) override {
    return add_decorator<FaultySocket>(socket);
  }
  MixLoop& wrap_mix_loop(MixLoop& mix_loop) override {
    return add_decorator<FaultyMixLoop>(mix_loop, mix_loop_count_++ == 0);
  }
  ChunkStoreFactory wrap_chunk_store_factory(ChunkStoreFactory /*factory*/) override {
    return [this](const std::filesystem::path& directory, store::PostFunction post) {
      return open_faulty_chunk_store(directory, std::move(post), switches_.disk);
    };
  }

 private:
  template <typename Decorator>
  Decorator& add_decorator(auto&&... arguments) {
    const auto decorator = std::make_shared<Decorator>(switches_, arguments...);
    decorators_.push_back(decorator);
    return *decorator;
  }

  const FaultSwitches& switches_;
  std::vector<std::shared_ptr<void>> decorators_;
  size_t mix_loop_count_ = 0;
};

Status run_faulty_node(const std::vector<std::string>& arguments) {
  using enum config::Role;
  for (const config::Role role : {kMixer, kStore, kCoordinator}) {
    if (arguments.size() != 3 || arguments[0] != get_role_name(role)) continue;
    const std::filesystem::path file = arguments[2];
    config::NodeConfig config(role);
    if (Status status = load_settings(file, bind_node_settings(config)); !status) return status;
    const auto switches = map_fault_switches(file.parent_path());
    if (!switches) return switches.error();
    FaultyPlatform platform(**switches);
    return node::run_node(config, platform);
  }
  return Error{ErrorCode::kInvalidArgument, "usage: cuckoo-fault-node ROLE --config FILE"};
}

}  // namespace
}  // namespace cuckoo::process

int main(int argument_count, char** arguments) {
  const auto status = cuckoo::process::run_faulty_node({arguments + 1, arguments + argument_count});
  if (!status) cuckoo::log_error("{}", status.error().message);
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
