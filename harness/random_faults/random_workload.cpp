#include "harness/random_faults/random_workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "base/random.h"

namespace cuckoo::random_faults {
namespace {

constexpr double kDurationS = 20;
/// Every room is singing by then.
constexpr double kFirstFaultS = 4;
constexpr double kMaxSilenceS = 3600;
constexpr double kOperatorDelayS = 40;
constexpr double kMixerRecoveryS = 5;

constexpr std::string_view kFixedTables = R"(
[links.wired]
delay_ms = 10
jitter_ms = 1
loss_percent = 0.02

[links.mobile]
delay_ms = 32
uplink_extra_delay_ms = 8
jitter_ms = 6
loss_percent = 1
loss_burst_frames = 2
reorder_percent = 0.5
duplicate_percent = 0.5

[links.distant]
delay_ms = 75
jitter_ms = 2
)";

/// Draws one value per statement, because the order in which arguments are evaluated differs
/// between compilers.
class Generator {
 public:
  Generator(uint64_t seed, StoreFaults store_faults, ArchiveFaults archive_faults) : random_(seed) {
    text_ = fmt::format("name = \"seed-{0}\"\nseed = {0}\nduration_s = {1}\n", seed, kDurationS);
    if (store_faults == StoreFaults::kLongOutages)
      add_number("sealing_period_s", kMaxSilenceS + 60);
    text_ += kFixedTables;
    add_cluster();
    if (seed % 2 == 1) add_line("relays_all_writes = true");
    add_rooms();
    add_mixer_faults();
    store_faults == StoreFaults::kShort ? add_store_faults() : add_store_outages();
    add_coordinator_faults();
    for (size_t count = random_.draw_index(4); count > 0; --count) add_client_event();
    if (draw_bernoulli(0.3)) add_late_rooms();
    if (draw_bernoulli(0.25)) add_long_absence();
    add_expectations();
    if (archive_faults != ArchiveFaults::kNoArchive) add_archive(archive_faults);
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  bool draw_bernoulli(double probability) { return random_.draw_fraction() < probability; }
  double draw_number(double low, double high) {
    return low + (high - low) * random_.draw_fraction();
  }
  /// Log-uniform, to cover both the 60 ms and the multi-second timeouts.
  double draw_duration(double longest_s) {
    return std::exp(draw_number(std::log(0.05), std::log(longest_s)));
  }
  std::string_view draw_choice(std::initializer_list<std::string_view> choices) {
    return choices.begin()[random_.draw_index(choices.size())];
  }

  void add_line(std::string_view line) { text_ += fmt::format("{}\n", line); }
  void add_number(std::string_view key, double value) {
    add_line(fmt::format("{} = {:.5g}", key, value));
  }
  void add_name(std::string_view key, std::string_view name) {
    add_line(fmt::format("{} = \"{}\"", key, name));
  }

  /// A command takes two commits if the first returns too late for its position, and a third if a
  /// mixer fails meanwhile. Call after the mixer faults are drawn.
  void state_command_limit(double start_s, double end_s, double commit_ms) {
    constexpr double kMaxToleratedCommitMs = 650;
    const bool has_mixer_fault = std::ranges::any_of(
        mixer_fault_periods_s_,
        [&](const auto& period) { return period.first < end_s && start_s <= period.second; });
    double limit_ms = std::max(1000.0, 500 + 2 * commit_ms);
    if (has_mixer_fault)
      limit_ms = commit_ms <= kMaxToleratedCommitMs ? 2000 : 1000 + 3 * commit_ms;
    max_slow_etcd_command_ms_ = std::max(max_slow_etcd_command_ms_, limit_ms);
  }

  void add_expectations() {
    add_line("\n[expect]\nexcludes_client_outages = true");
    if (max_slow_etcd_command_ms_ > 0)
      add_number("max_slow_etcd_command_ms", max_slow_etcd_command_ms_);
  }

  void add_fault(double at_s, std::string_view action, std::string_view target,
                 std::optional<double> duration_s) {
    add_line("\n[[faults]]");
    add_number("at_s", at_s);
    add_name("action", action);
    add_name("target", target);
    if (duration_s) add_number("duration_s", *duration_s);
    const double end_s = at_s + duration_s.value_or(2 * kDurationS);
    if (action == "slow_disk") {
      const double delay_ms = draw_number(20, 3000);
      add_number("fsync_delay_ms", delay_ms);
      if (target.starts_with("coordinator"))
        state_command_limit(at_s, end_s + delay_ms / 1000, delay_ms);
    }
    if (action != "jump_clock" && (target.starts_with("mixer") || target.starts_with("room")))
      mixer_fault_periods_s_.emplace_back(at_s, end_s + kMixerRecoveryS);
    if (action == "jump_clock") add_number("jump_s", draw_number(-3600, 3600));
    if (action != "partition") return;
    std::vector<std::string_view> groups;
    for (const char* group : {"clients", "mixers", "stores", "coordinators"}) {
      if (draw_bernoulli(0.5)) groups.emplace_back(group);
    }
    if (!groups.empty()) add_line(fmt::format("from = [\"{}\"]", fmt::join(groups, "\", \"")));
    if (draw_bernoulli(0.3)) add_line("one_way = true");
  }

  void add_cluster() {
    add_line("\n[cluster]");
    add_number("mixers", static_cast<double>(4 + random_.draw_index(3)));
    add_number("mixer_cores", draw_bernoulli(0.2) ? 2 : 1);
    store_count_ = 3 + random_.draw_index(3);
    add_number("stores", static_cast<double>(store_count_));
    add_number("thread_seat_limit", 48);
  }

  void add_rooms() {
    add_line("\n[[rooms]]\ncount = 3\nsingers = { 2 = 0.6, 3 = 0.3, 4 = 0.1 }");
    add_line(
        "links = { wired = 0.6, mobile = 0.3, distant = 0.1 }\nskew_ppm = [-100, "
        "100]\naudio_fraction = 0");
    add_line(draw_choice({"songs = 1", "songs = 4\nsong_s = [3, 9]"}));
    add_line(draw_choice({"commands_per_minute = { pause = 1, seek = 4, join = 1, leave = 1 }",
                          "commands_per_minute = { pause = 6, seek = 30, join = 4, leave = 4 }"}));
    if (draw_bernoulli(0.2)) add_line("listeners = 1");
    if (draw_bernoulli(0.2)) add_line("duplicates_uplink = true");
  }

  /// Rooms that ask for admission during the faults.
  void add_late_rooms() {
    add_line(
        "\n[[rooms]]\ncount = 12\nsingers = { 2 = 1 }\nlinks = { wired = 1 }\naudio_fraction = 0");
    add_line("start_s = [4, 16]\nsong_s = [1, 2]");
  }

  /// Hits at most two mixers.
  void add_mixer_faults() {
    const bool hits_pair = draw_bernoulli(0.15);
    double at_s = draw_number(kFirstFaultS, kDurationS - 3);
    for (size_t count = hits_pair ? 1 : random_.draw_index(3); count > 0 && at_s < kDurationS - 2;
         --count) {
      const std::string_view action =
          draw_choice({"kill", "kill", "pause", "partition", "partition", "hang_thread", "drain"});
      std::optional<double> duration_s;
      if (draw_bernoulli(0.7)) duration_s = draw_duration(10);
      add_fault(at_s, action, hits_pair ? "room:primary_and_standby" : "mixer:busiest", duration_s);
      at_s += 0.5 + draw_duration(8);
    }
    if (!draw_bernoulli(0.1)) return;
    const std::string_view target = draw_choice({"mixer:0", "mixer:1", "coordinator:0", "store:0"});
    add_fault(draw_number(1, kFirstFaultS), "jump_clock", target, std::nullopt);
  }

  /// One fault at a time.
  void add_store_faults() {
    bool has_lost_data = false;
    double verified_s = 0;
    double at_s = draw_number(kFirstFaultS, kDurationS + 1);
    for (size_t count = random_.draw_index(3); count > 0 && at_s < kDurationS + 1; --count) {
      std::string target = fmt::format("store:{}", random_.draw_index(store_count_));
      std::string_view action =
          draw_choice({"kill", "pause", "partition", "slow_disk", "full_disk"});
      if (!has_lost_data && draw_bernoulli(0.4)) {
        has_lost_data = true;
        action = draw_choice({"wipe", "restore_old_disk", "flip_bits", "truncate_file"});
        if (action == "restore_old_disk")
          add_fault(draw_number(1, kFirstFaultS), "copy_disk", target, std::nullopt);
        // Of more than three stores, one may hold nothing to damage.
        if (store_count_ > 3 && action != "restore_old_disk") action = "wipe";
      } else if (draw_bernoulli(0.3)) {
        target = "store:all";
      } else if (count == 1 && !has_lost_data && draw_bernoulli(0.2)) {
        if (at_s >= verified_s) return add_fault(at_s, action, target, std::nullopt);
        // A restarted store waits for this one, until an operator repairs or replaces it.
        // A fault that outlasted the sealing period would be permanent, and no take would be read.
        text_.insert(0, fmt::format("sealing_period_s = {}\n", kOperatorDelayS + 30));
        return add_fault(at_s, action == "kill" ? "wipe" : action, target, kOperatorDelayS);
      }
      const double duration_s = draw_duration(10);
      add_fault(at_s, action, target, duration_s);
      if (action == "kill") verified_s = at_s + duration_s + (target == "store:all" ? 6 : 0.5);
      at_s += duration_s + draw_duration(6);
    }
  }

  /// Each store has at most one fault.
  void add_store_outages() {
    const size_t damaged_index = random_.draw_index(store_count_);
    for (size_t index = 0; index < store_count_; ++index) {
      const std::string target = fmt::format("store:{}", index);
      const double at_s = draw_number(kFirstFaultS, kDurationS + 1);
      if (index == damaged_index) {
        std::string_view action = draw_choice(
            {"wipe", "restore_old_disk", "restore_old_disk", "flip_bits", "truncate_file"});
        if (action == "restore_old_disk") {
          add_fault(at_s - draw_duration(at_s - 1), "copy_disk", target, std::nullopt);
        } else if (store_count_ > 3) {
          action = "wipe";
        }
        add_fault(at_s, action, target, draw_duration(10));
      } else if (draw_bernoulli(0.6)) {
        const std::string_view action = draw_choice({"kill", "pause", "partition"});
        add_fault(at_s, action, target, 1 + draw_duration(kMaxSilenceS - 1));
      }
    }
  }

  /// One fault at a time, with an election's time between them.
  void add_coordinator_faults() {
    double at_s = draw_number(kFirstFaultS, kDurationS + 1);
    for (size_t count = random_.draw_index(3); count > 0 && at_s < kDurationS + 1; --count) {
      const std::string_view action = draw_choice({"kill", "pause", "partition", "slow_disk"});
      const std::string_view target = draw_choice(
          {"coordinator:leader", "coordinator:leader", "coordinator:0", "coordinator:all"});
      const double duration_s = draw_duration(10);
      add_fault(at_s, action, target, duration_s);
      at_s += duration_s + draw_number(3, 6);
    }
  }

  void add_client_event() {
    add_line("\n[[client_events]]");
    add_number("at_s", draw_number(kFirstFaultS, kDurationS));
    const std::string_view action =
        draw_choice({"outage", "outage", "rebind", "change_link", "crash", "suspend"});
    add_name("action", action);
    add_number("fraction", draw_number(0.1, 0.6));
    if (action == "change_link") add_name("link", "mobile");
    if (action != "crash" || draw_bernoulli(0.7)) add_number("duration_s", draw_duration(8));
  }

  /// Outlasts a song's end and, from about 25 s, the seal and the room's closing. An app that is
  /// killed during its outage has the backlog only in its spool.
  void add_long_absence() {
    const double at_s = draw_number(kFirstFaultS, kDurationS - 2);
    const double duration_s = draw_number(8, 130);
    const auto add_event = [&](double start_s, std::string_view action) {
      add_line("\n[[client_events]]");
      add_number("at_s", start_s);
      add_name("action", action);
      add_number("fraction", draw_number(0.2, 0.7));
      add_number("duration_s", duration_s);
    };
    add_event(at_s, draw_choice({"outage", "outage", "suspend"}));
    if (draw_bernoulli(0.6)) add_event(draw_number(at_s, kDurationS), "crash");
  }

  /// No promise covers the reads of a moved take while the bucket fails. So either the faults are
  /// as short as those of nodes, or the takes move only after the singers have seen them finish.
  void add_archive(ArchiveFaults archive_faults) {
    constexpr double kLongKeepS = 240;
    const bool has_long_faults =
        archive_faults == ArchiveFaults::kLongOutage || draw_bernoulli(0.5);
    add_line("\n[archive]");
    add_number("keep_s", has_long_faults ? kLongKeepS : draw_duration(30));
    const auto add_bucket_fault = [&](double at_s, std::string_view action, double duration_s) {
      add_line("\n[[archive.faults]]");
      add_number("at_s", at_s);
      add_name("action", action);
      add_number("duration_s", duration_s);
      add_number("fraction", draw_number(0.02, 0.5));
    };
    for (size_t count = random_.draw_index(4); count > 0; --count) {
      const std::string_view action = draw_choice({"outage", "fail", "delay", "corrupt"});
      double at_s = draw_number(0, kDurationS + 10);
      if (has_long_faults && draw_bernoulli(0.4)) at_s += kLongKeepS;
      add_bucket_fault(at_s, action, has_long_faults ? 1 + draw_duration(120) : draw_duration(5));
    }
    if (archive_faults == ArchiveFaults::kLongOutage)
      add_bucket_fault(draw_number(0, kDurationS + 10), "outage", 86'400);
  }

  SeededRandom random_;
  std::string text_;
  size_t store_count_ = 0;
  std::vector<std::pair<double, double>> mixer_fault_periods_s_;
  double max_slow_etcd_command_ms_ = 0;
};

}  // namespace

std::string generate_workload(uint64_t seed, StoreFaults store_faults,
                              ArchiveFaults archive_faults) {
  return Generator(seed, store_faults, archive_faults).get_text();
}

}  // namespace cuckoo::random_faults
