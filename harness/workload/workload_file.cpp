#include "harness/workload/workload_file.h"

#include <fmt/format.h>

#include "harness/workload/table_reader.h"
#include "mixer/engine/mix_engine.h"
#include "platform/files.h"
#include "platform/toml_limit.h"

namespace cuckoo::workload {
namespace {

using namespace std::string_view_literals;

constexpr std::array kFaultNames{"kill"sv,
                                 "pause"sv,
                                 "partition"sv,
                                 "wipe"sv,
                                 "slow_disk"sv,
                                 "full_disk"sv,
                                 "drain"sv,
                                 "hang_thread"sv,
                                 "jump_clock"sv,
                                 "copy_disk"sv,
                                 "restore_old_disk"sv,
                                 "flip_bits"sv,
                                 "truncate_file"sv,
                                 "slow_cpu"sv,
                                 "steal_cpu"sv};
constexpr std::array kClientActionNames{
    "outage"sv,        "rebind"sv,         "change_link"sv,    "crash"sv, "suspend"sv,
    "flood_packets"sv, "flood_commands"sv, "change_latency"sv, "stall"sv, "break_sockets"sv};
constexpr std::array kBucketActionNames{"outage"sv, "fail"sv, "delay"sv, "corrupt"sv};
constexpr std::array kPeerGroupNames{"clients"sv, "mixers"sv, "stores"sv, "coordinators"sv};
constexpr std::array kDistributionNames{"normal"sv, "pareto"sv};
constexpr std::array kCodecProfileNames{"standard"sv, "any"sv, "celt"sv};
constexpr std::array kPresetNames{"balanced"sv, "low_latency"sv, "smooth"sv};
constexpr std::array kRepairNames{"none"sv, "repeat"sv, "adaptive"sv};
constexpr std::array kNamedTargets{
    "mixer:busiest"sv,      "mixer:all"sv,       "store:all"sv,
    "coordinator:leader"sv, "coordinator:all"sv, "rack:busiest"sv,
    "room:primary"sv,       "room:standby"sv,    "room:primary_and_standby"sv,
    "room:mixers"sv,        "cluster:all"sv};

/// Song positions end at four hours.
constexpr Range kSeconds{0, 4 * 3600};
constexpr Range kMilliseconds{0, 600'000};
constexpr Range kPercent{0, 100};
constexpr Range kFraction{0, 1};
constexpr Range kKilobitsPerSecond{1, 1e8};
constexpr Range kSkewPpm{-1000, 1000};
constexpr size_t kMaxNodeCount = 10'000;
constexpr size_t kMaxRoomCount = 1'000'000;
constexpr size_t kMaxTraceBytes = 16 << 20;

void read_cluster(TableReader& reader, ClusterSpec& cluster) {
  reader.read_count("mixers", cluster.mixers, 1, kMaxNodeCount);
  reader.read_count("mixer_cores", cluster.mixer_cores, 1, 64);
  constexpr std::array<std::string_view, 2> kPacketIoNames{"socket", "xdp"};
  reader.read_choice("packet_io", cluster.packet_io, kPacketIoNames);
  if (cluster.mixers >= 30) cluster.mixers_per_rack = 5;
  reader.read_count("mixers_per_rack", cluster.mixers_per_rack, 1, kMaxNodeCount);
  reader.read_count("stores", cluster.stores, 3, kMaxNodeCount);
  reader.read_count("stores_per_rack", cluster.stores_per_rack, 1, kMaxNodeCount);
  reader.read_count("coordinators", cluster.coordinators, 1, kMaxNodeCount);
  reader.read_count("thread_seat_limit", cluster.thread_seat_limit, 0, 60'000);
  reader.read_flag("relays_all_writes", cluster.relays_all_writes);
  reader.read_text("engine", cluster.engine);
  reader.require_that(cluster.engine.empty() || engine::parse_engine_kind(cluster.engine), "engine",
                      "is not the name of a mix engine");
  reader.read_text("delay_rule", cluster.delay_rule);
  reader.require_that(
      cluster.delay_rule.empty() || song_clock::parse_delay_rule(cluster.delay_rule), "delay_rule",
      "is not the name of a delay rule");
  reader.read_number("fixed_margin_ms", cluster.fixed_margin_ms, {0.001, 1000});
  reader.read_number("late_frame_cost_ms", cluster.late_frame_cost_ms, {0.001, 10'000});
}

emulation::LinkProfile read_link(TableReader& reader, const std::filesystem::path& directory) {
  emulation::LinkProfile link;
  reader.read_number("delay_ms", link.delay_ms, kMilliseconds);
  reader.read_number("uplink_extra_delay_ms", link.uplink_extra_delay_ms, kMilliseconds);
  reader.read_number("jitter_ms", link.jitter_ms, kMilliseconds);
  reader.read_choice("jitter_distribution", link.jitter_distribution, kDistributionNames);
  reader.read_number("loss_percent", link.loss_percent, kPercent);
  reader.read_number("loss_burst_frames", link.loss_burst_frames, {1, 10'000});
  reader.read_number("reorder_percent", link.reorder_percent, kPercent);
  reader.read_number("duplicate_percent", link.duplicate_percent, kPercent);
  reader.read_number("stall_every_s", link.stall_every_s, kSeconds);
  reader.require_that(link.stall_every_s == 0 || link.stall_every_s >= 0.02, "stall_every_s",
                      "must be 0 or at least 0.02");
  reader.read_number("stall_ms", link.stall_ms, kMilliseconds);
  reader.read_number("uplink_kbit_s", link.uplink_kbit_s, kKilobitsPerSecond);
  reader.read_number("downlink_kbit_s", link.downlink_kbit_s, kKilobitsPerSecond);
  reader.read_count("queue_bytes", link.queue_bytes, 1500, 1 << 30);
  reader.read_flag("shared", link.is_shared);
  reader.read_flag("blocks_udp", link.blocks_udp);
  reader.read_flag("blocks_ipv4", link.blocks_ipv4);
  reader.read_flag("blocks_ipv6", link.blocks_ipv6);
  reader.read_count("max_udp_bytes", link.max_udp_bytes, 0, kMaxDatagramBytes);
  std::string trace_path;
  reader.read_text("trace", trace_path);
  if (trace_path.empty()) return link;
  const Result<std::string> text = platform::read_file(directory / trace_path, kMaxTraceBytes);
  auto trace = text ? emulation::parse_delay_trace(*text) : text.error();
  if (!trace) reader.require_that(false, "trace", "is unusable: " + trace.error().message);
  link.trace = std::make_shared<emulation::DelayTrace>(std::move(*trace));
  return link;
}

void require_link(const TableReader& reader, std::string_view key, const std::string& link_name,
                  const Workload& workload) {
  reader.require_that(workload.links.contains(link_name), key,
                      fmt::format("has no table [links.{}]", link_name));
}

void read_link_name(TableReader& reader, std::string_view key, std::string& link_name,
                    const Workload& workload) {
  reader.read_text(key, link_name);
  if (reader.has_key(key)) require_link(reader, key, link_name, workload);
}

/// `parse_key(table, key)` validates a key of the table of weights and converts it.
template <typename Key, typename KeyParser>
void read_weights(TableReader& reader, std::string_view key, std::map<Key, double>& weights,
                  const KeyParser& parse_key) {
  reader.read_table(key, [&](TableReader& table) {
    weights.clear();
    for (const std::string& name : table.get_keys()) {
      table.read_number(name, weights[parse_key(table, name)], {0, 1e6});
    }
    std::erase_if(weights, [](const auto& entry) { return entry.second == 0; });
    reader.require_that(!weights.empty(), key, "must have a positive weight");
  });
}

void read_members(TableReader& reader, RoomGroup& group, const Workload& workload) {
  read_weights(reader, "singers", group.singers, [](TableReader& table, const std::string& size) {
    table.require_that(size.size() == 1 && size >= "1" && size <= "8", size,
                       "is not a room size from 1 to 8");
    return std::stoul(size);
  });
  reader.read_count("listeners", group.listeners, 0, kMaxSeats - group.singers.begin()->first);
  read_weights(reader, "links", group.links, [&](TableReader& table, const std::string& name) {
    require_link(table, name, name, workload);
    return name;
  });
  read_link_name(reader, "first_singer_link", group.first_singer_link, workload);
  group.skew_ppm = reader.read_range("skew_ppm", kSkewPpm).value_or(group.skew_ppm);
  reader.read_number("skew_wander_ppm", group.sound_card.wander_ppm, kSkewPpm);
  reader.read_milliseconds("input_latency_ms", group.sound_card.latency.input,
                           client::kMaxDeviceLatency);
  reader.read_milliseconds("output_latency_ms", group.sound_card.latency.output,
                           client::kMaxDeviceLatency);
  reader.read_number("voice_activity", group.voice_activity, kFraction);
  constexpr std::array<std::string_view, 3> kProfileNames{"client", "predictive", "wideband"};
  reader.read_choice("opus_profile", group.opus_profile, kProfileNames);
  reader.read_flag("steering", group.client.steers_clock);
  reader.read_flag("lead", group.client.uses_lead);
  reader.read_flag("duplicates_uplink", group.client.session.duplicates_uplink);
  reader.read_flag("prefers_ipv6", group.client.session.prefers_ipv6);
  reader.read_flag("data_saver", group.client.session.saves_data);
  reader.read_choice("uplink_repair", group.client.session.uplink_repair, kRepairNames);
  reader.read_choice("downlink_repair", group.client.session.downlink_repair, kRepairNames);
  group.client.playout = workload.cluster.get_deadline_options();
}

RoomGroup read_room_group(TableReader& reader, const Workload& workload) {
  RoomGroup group{.name = fmt::format("rooms{}", workload.rooms.size())};
  reader.read_text("name", group.name);
  reader.read_count("count", group.count, 1, kMaxRoomCount);
  reader.read_number("capacity_fraction", group.capacity_fraction, {1e-6, 100});
  read_members(reader, group, workload);
  reader.read_choice("codec_profile", group.codec_profile, kCodecProfileNames);
  reader.read_choice("preset", group.preset, kPresetNames);
  reader.read_number("audio_fraction", group.audio_fraction, kFraction);
  group.song_s = reader.read_range("song_s", kSeconds);
  reader.read_count("songs", group.songs, 0, 10'000);
  const Range default_start{0, std::min(group.start_s.high, workload.duration_s / 10)};
  group.start_s = reader.read_range("start_s", {0, workload.duration_s}).value_or(default_start);
  reader.read_table("commands_per_minute",
                    [&rates = group.commands_per_minute](TableReader& table) {
                      constexpr Range kRate{0, 600};
                      table.read_number("pause", rates.pause, kRate);
                      table.read_number("seek", rates.seek, kRate);
                      table.read_number("join", rates.join, kRate);
                      table.read_number("leave", rates.leave, kRate);
                    });
  reader.reject_unknown_keys();
  reader.require_that((group.count > 0) != (group.capacity_fraction > 0), "count",
                      "or capacity_fraction is required, but not both");
  return group;
}

void validate_target(const TableReader& reader, const Fault& fault, const ClusterSpec& cluster) {
  const std::string kind = fault.get_target_kind();
  const std::map<std::string, size_t> node_counts{
      {"mixer", cluster.mixers},
      {"store", cluster.stores},
      {"coordinator", cluster.coordinators},
      {"rack", (cluster.mixers - 1) / cluster.mixers_per_rack + 1}};
  if (fault.get_target_index() && node_counts.contains(kind)) {
    reader.require_that(fault.get_target_index() < node_counts.at(kind), "target",
                        fmt::format("must have an index from 0 to {}", node_counts.at(kind) - 1));
  } else {
    reader.require_that(std::ranges::count(kNamedTargets, fault.target) > 0, "target",
                        fmt::format("must be one of mixer:N, store:N, coordinator:N, rack:N, {}",
                                    fmt::join(kNamedTargets, ", ")));
  }
  const auto require_kind = [&](bool is_supported) {
    reader.require_that(
        is_supported, "target",
        fmt::format("{} does not support action {}", fault.target, get_action_name(fault.action)));
  };
  switch (fault.action) {
    case FaultAction::kHangThread:
    case FaultAction::kSlowCpu:
    case FaultAction::kStealCpu:
      return require_kind(kind == "mixer" || kind == "room");
    case FaultAction::kSlowDisk:
      return require_kind(kind == "store" || kind == "coordinator");
    case FaultAction::kFullDisk:
    case FaultAction::kCopyDisk:
    case FaultAction::kRestoreOldDisk:
    case FaultAction::kFlipBits:
    case FaultAction::kTruncateFile:
      return require_kind(kind == "store");
    default:
      return;
  }
}

Fault read_fault(TableReader& reader, const Workload& workload) {
  Fault fault;
  reader.read_number("at_s", fault.at_s, {0, workload.duration_s + workload.sealing_period_s});
  reader.read_choice("action", fault.action, kFaultNames);
  reader.read_text("target", fault.target);
  reader.read_number("duration_s", fault.duration_s, kSeconds);
  reader.read_number("stagger_s", fault.stagger_s, kSeconds);
  if (reader.has_key("from")) fault.from.clear();
  for (const size_t index : reader.read_choices("from", kPeerGroupNames)) {
    fault.from.push_back(static_cast<PeerGroup>(index));
  }
  reader.read_flag("one_way", fault.one_way);
  reader.read_number("fsync_delay_ms", fault.fsync_delay_ms, kMilliseconds);
  reader.read_number("jump_s", fault.jump_s, {-1e8, 1e8});
  reader.read_number("cpu_load", fault.cpu_load, {0, 100});
  reader.read_number("cpu_fraction", fault.cpu_fraction, {0.001, 0.99});
  reader.reject_unknown_keys();
  for (const char* key : {"at_s", "action", "target"}) reader.require_key(key);
  if (fault.action == FaultAction::kJumpClock) reader.require_key("jump_s");
  validate_target(reader, fault, workload.cluster);
  return fault;
}

void read_archive(TableReader& reader, ArchiveSpec& archive) {
  reader.read_number("keep_s", archive.keep_s, kSeconds);
  reader.read_table_array("faults", [&](TableReader& table) {
    BucketFault& fault = archive.faults.emplace_back();
    table.read_number("at_s", fault.at_s, kSeconds);
    table.read_choice("action", fault.action, kBucketActionNames);
    table.read_number("duration_s", fault.duration_s, {0, 7 * 86'400});
    table.read_number("fraction", fault.fraction, kFraction);
    table.reject_unknown_keys();
    for (const char* key : {"at_s", "action", "duration_s"}) table.require_key(key);
  });
}

ClientEvent read_client_event(TableReader& reader, const Workload& workload) {
  ClientEvent event;
  reader.read_number("at_s", event.at_s, {0, workload.duration_s});
  reader.read_choice("action", event.action, kClientActionNames);
  reader.read_text("rooms", event.rooms);
  reader.read_number("fraction", event.fraction, kFraction);
  reader.read_number("duration_s", event.duration_s, kSeconds);
  read_link_name(reader, "link", event.link, workload);
  read_link_name(reader, "on_link", event.on_link, workload);
  reader.read_number("latency_ms", event.latency_ms,
                     {0, to_milliseconds(client::kMaxDeviceLatency)});
  reader.read_number("rate_per_s", event.rate_per_s, {1, 1e6});
  reader.reject_unknown_keys();
  for (const char* key : {"at_s", "action"}) reader.require_key(key);
  if (event.action == ClientAction::kChangeLink) reader.require_key("link");
  if (event.action == ClientAction::kStall) reader.require_key("duration_s");
  reader.require_that(
      event.rooms.empty() || std::ranges::count(workload.rooms, event.rooms, &RoomGroup::name) > 0,
      "rooms", "is not the name of a [[rooms]] table");
  return event;
}

void read_workload(TableReader& reader, const std::filesystem::path& directory,
                   Workload& workload) {
  reader.read_text("name", workload.name);
  reader.read_count("seed", workload.seed, 0, INT64_MAX);
  // If duration_s is misspelt, that is reported as an unknown key and not through other limits.
  workload.duration_s = kSeconds.high;
  reader.read_number("duration_s", workload.duration_s, {1, kSeconds.high});
  reader.read_number("sealing_period_s", workload.sealing_period_s, kSeconds);
  reader.read_number("playback_fraction", workload.playback_fraction, kFraction);
  reader.read_table("cluster", [&](TableReader& table) { read_cluster(table, workload.cluster); });
  reader.read_table("archive", [&](TableReader& table) {
    read_archive(table, workload.cluster.archive.emplace());
  });
  reader.read_table("links", [&](TableReader& links) {
    for (const std::string& name : links.get_keys()) {
      links.read_table(
          name, [&](TableReader& table) { workload.links[name] = read_link(table, directory); });
    }
  });
  reader.read_table_array("rooms", [&](TableReader& table) {
    workload.rooms.push_back(read_room_group(table, workload));
  });
  reader.read_table_array("faults", [&](TableReader& table) {
    workload.faults.push_back(read_fault(table, workload));
  });
  reader.read_table_array("client_events", [&](TableReader& table) {
    workload.client_events.push_back(read_client_event(table, workload));
  });
  reader.read_table("expect", [&expect = workload.expect](TableReader& table) {
    table.read_number("max_gap_ms", expect.max_gap_ms, kMilliseconds);
    table.read_number("max_concealed_percent", expect.max_concealed_percent, kPercent);
    table.read_number("max_mix_lag_p99_ms", expect.max_mix_lag_p99_ms, kMilliseconds);
    table.read_flag("excludes_client_outages", expect.excludes_client_outages);
    table.read_number("max_slow_etcd_command_ms", expect.max_slow_etcd_command_ms, kMilliseconds);
    expect.refused_rooms = table.read_range("refused_rooms", {0, UINT32_MAX});
    table.read_count("max_takeovers_per_room", expect.max_takeovers_per_room, 0, UINT32_MAX);
    table.read_count("max_reconnects_per_client", expect.max_reconnects_per_client, 0, UINT32_MAX);
  });
  reader.reject_unknown_keys();
  for (const char* key : {"name", "seed", "duration_s"}) reader.require_key(key);
  reader.require_that(!workload.rooms.empty(), "rooms", "is required");
}

void apply_override(toml::table& root, const std::string& assignment) {
  const size_t equals = assignment.find('=');
  const std::string path = assignment.substr(0, equals);
  const size_t dot = path.rfind('.');
  toml::table* table = dot == std::string::npos ? &root : nullptr;
  if (table == nullptr) {
    const std::string parent = path.substr(0, dot);
    if (parent.find_first_of(".[") == std::string::npos) root.emplace(parent, toml::table());
    table = root.at_path(parent).as_table();
  }
  if (equals == std::string::npos || table == nullptr) {
    throw SchemaError(fmt::format("override {} is not KEY=VALUE in an existing table", assignment),
                      0);
  }
  const std::string value = assignment.substr(equals + 1);
  if (const Status status = platform::check_toml_depth(value); !status)
    throw SchemaError(status.error().message, 0);
  try {
    table->insert_or_assign(path.substr(dot + 1), *toml::parse("value=" + value).get("value"));
  } catch (const toml::parse_error&) {
    table->insert_or_assign(path.substr(dot + 1), value);  // An unquoted string.
  }
}

}  // namespace

std::string_view get_action_name(FaultAction action) {
  return kFaultNames.at(static_cast<size_t>(action));
}

Result<Workload> parse_workload(std::string_view text, const std::filesystem::path& path,
                                const std::vector<std::string>& overrides) {
  const auto make_error = [&](size_t line, std::string_view message) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{}:{}: {}", path.string(), line, message)};
  };
  if (const Status status = platform::check_toml_depth(text); !status)
    return make_error(0, status.error().message);
  try {
    toml::table root = toml::parse(text);
    for (const std::string& assignment : overrides) apply_override(root, assignment);
    Workload workload;
    TableReader::visit_table(root, "", [&](TableReader& reader) {
      read_workload(reader, path.parent_path(), workload);
    });
    return workload;
  } catch (const toml::parse_error& error) {
    return make_error(error.source().begin.line, error.description());
  } catch (const SchemaError& error) {
    return make_error(error.line, error.what());
  }
}

Result<Workload> load_workload(const std::filesystem::path& path,
                               const std::vector<std::string>& overrides) {
  const Result<std::string> text = platform::read_file(path);
  if (!text) return text.error();
  return parse_workload(*text, path, overrides);
}

}  // namespace cuckoo::workload
