// Times the take routes and every CLI command on a real cluster, for takes of three sizes, and then
// measures admission and saves while takes are downloaded. docs/coordinator.md has the results.

#include <fmt/core.h>

#include "audio/opus_codec.h"
#include "audio/synthetic_voice.h"
#include "benchmarks/api/benchmark_cluster.h"
#include "config/secret_file.h"
#include "etcd/etcd_store.h"
#include "server_runtime/tls_transport.h"
#include "store/take_writer.h"

namespace cuckoo::benchmarks {
namespace {

constexpr uint32_t kSingerCount = 4;
constexpr uint32_t kVoiceFrameCount = 500;
constexpr uint32_t kUsualFrameCount = 4min / kFrameDuration;
constexpr int kRepeatCount = 3;

std::vector<protocol::Key> load_cluster_secret(BenchmarkCluster& cluster) {
  const auto lines = get_or_throw(config::load_secrets(
      "cluster_secret_file", cluster.processes.get_etcd().get_credentials().cluster_secret));
  return {protocol::compute_sha256(as_byte_span(lines.front()))};
}

/// Writes takes to the stores as a mixer does, but faster than they can be sung.
class TakeRecorder {
 public:
  explicit TakeRecorder(BenchmarkCluster& cluster)
      : transport_(cluster.loop, runtime::create_tcp_connector(cluster.loop),
                   load_cluster_secret(cluster)),
        etcd_(*cluster.etcd_client),
        environment_{cluster.loop, cluster.random, transport_, etcd_},
        writer_(store::create_take_writer(environment_, [this](auto receipts) {
          unsaved_count_ -= receipts.size();
          if (unsaved_count_ != 0) return;
          environment_.scheduler.schedule_after(0s, [saved = all_saved_] { saved.resolve({}); });
        })) {
    for (uint32_t index = 0; index < kSingerCount; ++index) {
      voices_.push_back(audio::encode_stream(audio::synthesize_voice(index, kVoiceFrameCount, 0.3F),
                                             audio::kUplinkEncoderSettings));
    }
  }

  /// Saves the positions of every singer. One call runs at a time.
  Future<Status> save_frames(TakeId take_id, uint32_t first_index, uint32_t frame_count) {
    all_saved_ = {};
    unsaved_count_ = frame_count * kSingerCount;
    for (uint32_t index = first_index; index < first_index + frame_count; ++index) {
      for (MemberId member_id = 1; member_id <= kSingerCount; ++member_id) {
        writer_->append_frame(take_id.room_id, member_id, {take_id.number, index, take_id.number},
                              voices_[member_id - 1][index % kVoiceFrameCount], 0);
      }
    }
    return all_saved_.get_future();
  }

  /// The singers' user ids are "<room id>-<member id>".
  Future<Status> record_take(TakeId take_id, uint32_t frame_count) {
    for (uint32_t index = 0; index < frame_count; index += kUsualFrameCount / 4) {
      std::ignore =
          co_await save_frames(take_id, index, std::min(kUsualFrameCount / 4, frame_count - index));
    }
    pb::TakeDescription take;
    take.set_room_id(take_id.room_id);
    take.set_number(take_id.number);
    take.set_stop_sequence(take_id.number + 1);
    take.add_segments()->set_sequence(take_id.number);
    take.mutable_segments(0)->set_take_number(take_id.number);
    take.add_segments()->set_sequence(take.stop_sequence());
    take.mutable_segments(1)->set_start_tick(frame_count);
    for (MemberId member_id = 1; member_id <= kSingerCount; ++member_id) {
      pb::Participant& singer = *take.add_participants();
      singer.set_member_id(member_id);
      singer.set_user_id(fmt::format("{}-{}", format_room_id(take_id.room_id), member_id));
      singer.set_name(fmt::format("Singer {}", member_id));
    }
    co_return co_await writer_->seal_take(take);
  }

 private:
  server_runtime::TlsTransport transport_;
  etcd::EtcdStore etcd_;
  Environment environment_;
  std::unique_ptr<store::TakeWriter> writer_;
  std::vector<std::vector<audio::Packet>> voices_;
  size_t unsaved_count_ = 0;
  Promise<Status> all_saved_;
};

class TakeApiBenchmark {
 public:
  explicit TakeApiBenchmark(const std::filesystem::path& directory)
      : directory_(directory), cluster_(directory, 3, 6000) {}

  size_t time_room_commands() {
    for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
      const std::string room = format_room_id(wait_for(client_.create_room({})).room_id());
      time_command({"status"});
      for (const char* verb : {"create", "list"}) time_command({"room", verb});
      time_command({"room", "ticket", room, "ana"});
      time_command({"room", "seek", room, "10"});
      for (const char* verb : {"show", "play", "pause", "stop", "close"})
        time_command({"room", verb, room});
    }
    return latencies_.print_and_reset("room commands");
  }

  /// Times a take of `frame_count` frames, in a room that has `take_count` takes.
  size_t time_take_calls(uint32_t frame_count, uint32_t take_count, int repeat_count) {
    for (int repeat = 0; repeat < repeat_count; ++repeat) {
      const TakeId take_id = record_take({cluster_.random(), 1}, frame_count);
      for (uint32_t number = 2; number <= take_count; ++number)
        record_take({take_id.room_id, number}, 50);
      const std::string take = format_take_id(take_id);
      const std::string room = format_room_id(take_id.room_id);
      for (const char* route : {"/frames", "/peaks", "/mix", "/mix?format=flac", "/mix?format=opus",
                                "/stems/1", "/stems/1?format=flac", "/stems/1?format=opus"}) {
        wait_for(latencies_.time_call(route, download_file("/v1/takes/" + take + route)));
      }
      wait_for(latencies_.time_call(
          "/mix, last 64 kB",
          download_file("/v1/takes/" + take + "/mix?gain_db=1:1", "bytes=-65536")));
      time_command({"take", "list", room});
      time_command({"take", "export", take, "--output-dir", directory_ / "export"});
      for (const char* verb : {"takes", "erase"}) time_command({"user", verb, room + "-1"});
      for (const char* verb : {"show", "link", "delete"}) time_command({"take", verb, take});
    }
    return latencies_.print_and_reset(fmt::format("a take of {} s, one of {} in its room",
                                                  kFrameDuration * frame_count / 1s, take_count));
  }

  size_t time_download_interference() {
    std::vector<TakeId> take_ids(8);
    for (TakeId& take_id : take_ids)
      take_id = record_take({cluster_.random(), 1}, kUsualFrameCount);
    size_t failure_count = 0;
    for (int phase = 0; phase < 2 * kRepeatCount; ++phase) {
      const Time end_time = cluster_.loop.now() + 10s;
      const size_t download_count = phase % 2 * 48;
      std::vector<Future<>> tasks = {admit_rooms(end_time), save_live_frames(end_time)};
      for (size_t index = 0; index < download_count; ++index) {
        tasks.push_back(download_mixes(take_ids[index % take_ids.size()], end_time));
      }
      for (const Future<>& task : tasks) cluster_.loop.run_until_ready(task);
      failure_count +=
          latencies_.print_and_reset(fmt::format("{} concurrent downloads", download_count));
    }
    return failure_count;
  }

 private:
  template <typename T>
  T wait_for(Future<Result<T>> future) {
    return get_or_throw(cluster_.loop.run_until_ready(std::move(future)));
  }

  TakeId record_take(TakeId take_id, uint32_t frame_count) {
    wait_for(recorder_.record_take(take_id, frame_count));
    return take_id;
  }

  void time_command(std::vector<std::string> command) {
    const std::string name =
        fmt::format("cuckoo {} {}", command[0], command.size() > 1 ? command[1] : "");
    command.insert(command.begin(), {CUCKOO_PROGRAM, "--config", directory_ / "client.toml"});
    const Time start_time = cluster_.loop.now();
    const auto child =
        get_or_throw(server_runtime::ChildProcess::start({command, directory_ / "cli.log"}));
    if (child->wait_for_exit(10min) != 0) latencies_.add_failure(name, {.message = "see cli.log"});
    latencies_.add_sample(name, cluster_.loop.now() - start_time);
  }

  Future<Status> download_file(std::string target, const char* range = nullptr) {
    const config::ClientConfig& config = cluster_.processes.get_client_config();
    http::Request request{.target = std::move(target)};
    request.headers["authorization"] = "Bearer " + config.api_key;
    if (range != nullptr) request.headers["range"] = range;
    const auto response = co_await cluster_.http_client->open_stream(
        config.coordinators[cluster_.random.draw_index(config.coordinators.size())], request, 5min,
        1min);
    if (!response) co_return response.error();
    for (;;) {
      const Result<std::string> part = co_await response->body_reader();
      if (!part) co_return part.error();
      if (response->status >= 400) co_return Error{ErrorCode::kInternal, *part};
      if (part->empty()) co_return Status();
    }
  }

  Future<> download_mixes(TakeId take_id, Time end_time) {
    while (cluster_.loop.now() < end_time) {
      // A random gain defeats the coordinator's cache.
      const std::string target =
          fmt::format("/v1/takes/{}/mix?gain_db=1:{}", format_take_id(take_id),
                      cluster_.random.draw_fraction());
      std::ignore = co_await latencies_.time_call("download a 4-minute mix", download_file(target));
    }
    co_return Unit();
  }

  Future<> admit_rooms(Time end_time) {
    api::NewRoom room;
    room.set_seat_count(2);
    while (cluster_.loop.now() < end_time) {
      std::ignore = co_await latencies_.time_call("create room", client_.create_room(room));
      co_await cluster_.loop.sleep_for(25ms);
    }
    co_return Unit();
  }

  Future<> save_live_frames(Time end_time) {
    const TakeId take_id{cluster_.random(), 1};
    for (uint32_t index = 0; cluster_.loop.now() < end_time; index += 10) {
      std::ignore =
          co_await latencies_.time_call("save frames", recorder_.save_frames(take_id, index, 10));
    }
    co_return Unit();
  }

  std::filesystem::path directory_;
  BenchmarkCluster cluster_;
  api_client::ApiClient client_ = cluster_.create_client();
  TakeRecorder recorder_{cluster_};
  LatencyTable latencies_{cluster_.loop};
};

}  // namespace
}  // namespace cuckoo::benchmarks

int main(int argument_count, char** arguments) {
  using namespace cuckoo::benchmarks;
  const std::string_view part = argument_count == 3 ? arguments[2] : "";
  if ((part != "usual" && part != "large" && part != "downloads") ||
      std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: {} NEW_DATA_DIRECTORY usual|large|downloads\n", arguments[0]);
    return 2;
  }
  TakeApiBenchmark benchmark(arguments[1]);
  size_t failure_count = 0;
  if (part == "usual") {
    failure_count += benchmark.time_room_commands();
    failure_count += benchmark.time_take_calls(kUsualFrameCount / 10, 1, kRepeatCount);
    failure_count += benchmark.time_take_calls(kUsualFrameCount, 4, kRepeatCount);
  } else if (part == "large") {
    failure_count = benchmark.time_take_calls(kUsualFrameCount * 10, 40, 1);
  } else {
    failure_count = benchmark.time_download_interference();
  }
  return failure_count == 0 ? 0 : 1;
}
