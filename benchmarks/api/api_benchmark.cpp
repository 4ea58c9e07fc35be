// Times every API call, CLI command and console page on a real cluster, for three input sizes, and
// measures admission and saves while takes are downloaded. docs/scale.md has the command.

#include <fmt/core.h>

#include <future>

#include "audio/synthetic_voice.h"
#include "benchmarks/api/benchmark_cluster.h"
#include "benchmarks/api/stub_mixers.h"
#include "benchmarks/api/take_recorder.h"
#include "platform/etcd/etcd_store.h"
#include "platform/http_client.h"
#include "platform/server/tls_transport.h"

namespace cuckoo::benchmarks {
namespace {

constexpr uint32_t kSingerCount = 4;
constexpr uint32_t kVoiceFrameCount = 500;
constexpr uint32_t kUsualFrameCount = 4min / kFrameDuration;
constexpr int kRepeatCount = 3;

/// Sends `request` with the API key, unless it has a credential. Discards an audio response.
Future<Result<std::string>> fetch_response(const BenchmarkCluster& cluster, http::Client& client,
                                           size_t coordinator_index, http::Request request) {
  const config::ClientConfig& config = cluster.processes.get_client_config();
  request.headers.emplace("authorization", "Bearer " + config.api_key);
  const auto response = co_await client.open_stream(
      config.coordinators[coordinator_index % config.coordinators.size()], std::move(request), 5min,
      1min);
  if (!response) co_return response.error();
  const bool is_audio = http::get_header(response->headers, "content-type").starts_with("audio/");
  for (std::string body;;) {
    const Result<std::string> part = co_await response->body_reader();
    if (!part) co_return part.error();
    if (response->status >= 400) co_return Error{ErrorCode::kInternal, *part};
    if (part->empty()) co_return body;
    if (!is_audio) body += *part;
  }
}

std::vector<std::vector<float>> synthesize_voices() {
  std::vector<std::vector<float>> voices(kSingerCount);
  for (uint32_t index = 0; index < kSingerCount; ++index)
    voices[index] = audio::synthesize_voice(index, kVoiceFrameCount, 0.3F);
  return voices;
}

class ApiBenchmark {
 public:
  explicit ApiBenchmark(const std::filesystem::path& directory)
      : directory_(directory), cluster_({.data_directory = directory, .seat_count = 6000}) {}

  size_t time_room_commands() {
    for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
      const std::string room =
          format_room_id(time_request<api::Room>("create_room", "POST", "/v1/rooms").room_id());
      const auto ticket = time_request<api::Ticket>(
          "create_ticket", "POST", "/v1/rooms/" + room + "/tickets", R"({"user_id": "ana"})");
      const http::Headers headers{{"authorization", "Bearer " + ticket.ticket()},
                                  {"instance-id", "0000000000000001"}};
      time_request("join_room", "POST", "/v1/member/join",
                   R"({"instance_id": "0000000000000001", "protocol_version": 2})", headers);
      time_request("send_member_command", "POST", "/v1/member/commands", R"({"kind": "leave"})",
                   headers);
      time_request("send_command", "POST", "/v1/rooms/" + room + "/commands",
                   R"({"kind": "seek"})");
      time_command({"room", "create"});
      time_command({"room", "ticket", room, "ana"});
      time_command({"room", "seek", room, "10"});
      for (const char* verb : {"play", "pause", "stop", "close"})
        time_command({"room", verb, room});
    }
    time_command({"node", "drain", "mixer-0"});
    time_request("drain_node", "POST", "/v1/nodes/mixer-0/drain");
    time_command({"secrets", "generate", "--output-dir", directory_ / "new-secrets"});
    return latencies_.print_and_reset("commands");
  }

  size_t time_listings(size_t room_count) {
    wait_for(stub_mixers_.add_rooms(room_count));
    cluster_.loop.run_until_ready(cluster_.loop.sleep_for(3s));
    for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
      if (time_request<api::ClusterStatus>("get_status", "GET", "/v1/status").room_count() <
          room_count) {
        throw_error({.message = "the status does not count every room"});
      }
      const auto page =
          time_request<api::RoomPage>("list_rooms, 1000", "GET", "/v1/rooms?limit=1000");
      const std::string room = format_room_id(page.rooms(0).room_id());
      time_request("list_rooms, of one mixer", "GET", "/v1/rooms?limit=1000&primary=stub-1");
      time_request("get_room", "GET", "/v1/rooms/" + room);
      time_request("list_events, 1000", "GET", "/v1/events?limit=1000&cursor=" + first_cursor_);
      time_request("erase_user", "DELETE", "/v1/users/absent");
      time_command({"status"});
      time_command({"room", "show", room});
      time_command({"room", "list"});
      time_command({"room", "list", "--json"});
    }
    const size_t failure_count = latencies_.print_and_reset(fmt::format("{} rooms", room_count));
    const std::filesystem::path log_file = directory_ / fmt::format("console-{}.log", room_count);
    const int exit_status =
        run_program({"node", CONSOLE_BENCHMARK, directory_ / "client.toml"}, log_file);
    fmt::print("{}", get_or_throw(platform::read_file(log_file)));
    return failure_count + (exit_status != 0);
  }

  /// Times a take of `frame_count` frames, in a room that has `take_count` takes.
  size_t time_take_calls(uint32_t frame_count, uint32_t take_count, int repeat_count) {
    for (int repeat = 0; repeat < repeat_count; ++repeat) {
      const TakeId take_id = record_take({cluster_.random(), 1}, frame_count);
      for (uint32_t number = 2; number <= take_count; ++number)
        record_take({take_id.room_id, number}, 50);
      const std::string take = format_take_id(take_id);
      const std::string room = format_room_id(take_id.room_id);
      const std::string path = "/v1/takes/" + take;
      for (const char* route : {"/frames", "/peaks", "/mix", "/mix?format=flac", "/mix?format=opus",
                                "/stems/1", "/stems/1?format=flac", "/stems/1?format=opus"}) {
        time_request(route, "GET", path + route);
      }
      time_request("/mix, last 64 kB", "GET", path + "/mix?gain_db=1:1", "",
                   {{"range", "bytes=-65536"}});
      time_request("read_frames, 3000", "GET",
                   path + "/stems/1/frames?segment=1&first_frame_index=0&frame_count=3000");
      time_request("get_take", "GET", path);
      time_request("create_link", "POST", path + "/links");
      time_request("list_room_takes", "GET", "/v1/rooms/" + room + "/takes");
      time_request("list_user_takes", "GET", "/v1/users/" + room + "-1/takes");
      time_command({"take", "list", room});
      time_command({"take", "export", take, "--overwrite", "--output-dir", directory_ / "export"});
      time_request("mix_over_backing", "POST", path + "/mix",
                   get_or_throw(platform::read_file(directory_ / "export/mix.wav", 1 << 30)),
                   {{"content-type", "audio/wav"}});
      time_request("erase_user", "DELETE", "/v1/users/" + room + "-2");
      for (const char* verb : {"takes", "erase"}) time_command({"user", verb, room + "-1"});
      for (const char* verb : {"show", "link", "delete"}) time_command({"take", verb, take});
    }
    return latencies_.print_and_reset(fmt::format("a take of {} s, one of {} in its room",
                                                  kFrameDuration * frame_count / 1s, take_count));
  }

  /// Reads all frames of four-minute takes through one coordinator, eight takes at a time.
  void time_frame_reads() {
    const TakeId take_id = record_take({cluster_.random(), 1}, kUsualFrameCount);
    cluster_.client_config.coordinators.resize(1);
    local_cluster::ManagedProcess& process = cluster_.processes.get_node("coordinator-0").process;
    for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
      const Time start_time = cluster_.loop.now();
      const Duration start_cpu_time = process.measure_usage().cpu_time;
      std::vector<Future<Result<size_t>>> readers;
      while (readers.size() < 8) readers.push_back(read_frames(take_id, start_time + 2s));
      double megabytes = 0;
      for (const auto& reader : readers) megabytes += wait_for(reader) / 1e6;
      fmt::print("{:.0f} MB/s of payload, {:.0f} MB per coordinator CPU second\n",
                 megabytes / to_seconds(cluster_.loop.now() - start_time),
                 megabytes / to_seconds(process.measure_usage().cpu_time - start_cpu_time));
    }
  }

  size_t time_download_interference() {
    std::vector<TakeId> take_ids(8);
    for (TakeId& take_id : take_ids)
      take_id = record_take({cluster_.random(), 1}, kUsualFrameCount / 4);
    size_t failure_count = 0;
    for (int phase = 0; phase < 2 * kRepeatCount; ++phase) {
      const Time end_time = cluster_.loop.now() + 10s;
      const size_t download_count = phase % 2 * 48;
      std::vector<Future<>> tasks = {admit_rooms(end_time), save_live_frames(end_time)};
      auto downloads = std::async(std::launch::async, &ApiBenchmark::run_downloads, this, take_ids,
                                  download_count, end_time);
      for (const Future<>& task : tasks) cluster_.loop.run_until_ready(task);
      failure_count +=
          latencies_.print_and_reset(fmt::format("{} concurrent downloads", download_count));
      failure_count += downloads.get();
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

  /// Keeps the event loop running, on which the stub mixers answer.
  int run_program(const std::vector<std::string>& command, const std::filesystem::path& log_file) {
    const auto child = get_or_throw(platform::ChildProcess::start({command, log_file}));
    for (;;) {
      if (const auto exit_status = child->wait_for_exit({})) return *exit_status;
      cluster_.loop.run_until_ready(cluster_.loop.sleep_for(1ms));
    }
  }

  /// Returns the number of payload bytes read.
  Future<Result<size_t>> read_frames(TakeId take_id, Time end_time) {
    api_client::ApiClient client = cluster_.create_client();
    size_t byte_count = 0;
    for (std::string page_token; cluster_.loop.now() < end_time;) {
      const Result<api::FramePage> page = co_await client.list_frames(take_id, page_token);
      if (!page) co_return page.error();
      for (const api::Frame& frame : page->frames()) byte_count += frame.payload().size();
      page_token = page->next_page_token();
    }
    co_return byte_count;
  }

  void time_command(std::vector<std::string> command) {
    const std::string name =
        fmt::format("cuckoo {} {} {}", command[0], command.size() > 1 ? command[1] : "",
                    command.back() == "--json" ? "--json" : "");
    command.insert(command.begin(), {CUCKOO_PROGRAM, "--config", directory_ / "client.toml"});
    const Time start_time = cluster_.loop.now();
    Status status;
    if (run_program(command, directory_ / "cli.log") != 0) status = Error{.message = "see cli.log"};
    latencies_.add_sample(name, cluster_.loop.now() - start_time, status);
  }

  /// Returns the response's body, unless it is audio.
  template <typename Body = pb::Empty>
  Body time_request(const char* name, const std::string& method, const std::string& target,
                    const std::string& body = "", const http::Headers& headers = {}) {
    const std::string text = wait_for(latencies_.time_call(
        name, fetch_response(cluster_, *cluster_.http_client, 0, {method, target, headers, body})));
    Body parsed;
    std::ignore = api::parse_json(text, api::UnknownFields::kIgnore, parsed);
    return parsed;
  }

  /// Runs on its own thread, so that receiving the files does not delay the calls that are timed.
  size_t run_downloads(const std::vector<TakeId>& take_ids, size_t download_count, Time end_time) {
    platform::EventLoop loop;
    const auto client = get_or_throw(platform::create_http_client(loop));
    LatencyTable latencies(loop);
    std::vector<Future<>> tasks;
    tasks.reserve(download_count);
    for (size_t index = 0; index < download_count; ++index) {
      tasks.push_back(
          download_mixes(*client, latencies, index, take_ids[index % take_ids.size()], end_time));
    }
    for (const Future<>& task : tasks) loop.run_until_ready(task);
    return download_count == 0 ? 0 : latencies.print_and_reset("the downloads");
  }

  Future<> download_mixes(http::Client& client, LatencyTable& latencies, size_t coordinator_index,
                          TakeId take_id, Time end_time) {
    SecureRandom random;
    while (platform::read_monotonic_clock() < end_time) {
      // A random gain defeats the coordinator's cache.
      const http::Request request{.target =
                                      fmt::format("/v1/takes/{}/mix?gain_db=1:{}",
                                                  format_take_id(take_id), random.draw_fraction())};
      std::ignore = co_await latencies.time_call(
          "download a 1-minute mix", fetch_response(cluster_, client, coordinator_index, request));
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
  platform::TlsTransport transport_{cluster_.loop, platform::create_tcp_connector(cluster_.loop),
                                    load_cluster_secret(cluster_.processes)};
  etcd::EtcdStore etcd_{*cluster_.etcd_client};
  cluster::EtcdGuard etcd_guard_{cluster_.loop, cluster_.random, etcd_, *cluster_.etcd_client};
  Environment environment_{cluster_.loop, cluster_.random, transport_, etcd_guard_, etcd_guard_};
  TakeRecorder recorder_{environment_, synthesize_voices()};
  StubMixers stub_mixers_{
      environment_,
      format_socket_address(get_or_throw(transport_.listen(*parse_socket_address("127.0.0.1:0"))))};
  std::string first_cursor_ = wait_for(client_.list_events("", 0)).cursor();
  LatencyTable latencies_{cluster_.loop};
};

}  // namespace
}  // namespace cuckoo::benchmarks

int main(int argument_count, char** arguments) {
  using namespace cuckoo::benchmarks;
  const std::string_view part = argument_count == 3 ? arguments[2] : "";
  if ((part != "usual" && part != "large" && part != "rooms" && part != "frames" &&
       part != "downloads") ||
      std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: {} NEW_DATA_DIRECTORY usual|large|rooms|frames|downloads\n",
               arguments[0]);
    return 2;
  }
  ApiBenchmark benchmark(arguments[1]);
  size_t failure_count = 0;
  if (part == "usual") {
    failure_count += benchmark.time_room_commands();
    failure_count += benchmark.time_take_calls(kUsualFrameCount / 10, 1, kRepeatCount);
    failure_count += benchmark.time_take_calls(kUsualFrameCount, 4, kRepeatCount);
  } else if (part == "large") {
    failure_count = benchmark.time_take_calls(kUsualFrameCount * 10, 40, 1);
  } else if (part == "rooms") {
    for (const size_t room_count : {400, 4000, 40'000})
      failure_count += benchmark.time_listings(room_count);
  } else if (part == "frames") {
    benchmark.time_frame_reads();
  } else {
    failure_count = benchmark.time_download_interference();
  }
  return failure_count == 0 ? 0 : 1;
}
