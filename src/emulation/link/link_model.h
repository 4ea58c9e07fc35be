#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "base/result.h"
#include "base/time.h"

namespace cuckoo::emulation {

enum class JitterDistribution {
  kNormal,
  kPareto,  ///< Shape 3, shifted to start at 0.
};

/// One-way delay in milliseconds for each 20 ms; negative for lost.
using DelayTrace = std::vector<float>;

/// Parses one number per line.
Result<DelayTrace> parse_delay_trace(std::string_view text);

/// A client's access link. Values apply in each direction, independently.
struct LinkProfile {
  double delay_ms = 0;
  double uplink_extra_delay_ms = 0;
  double jitter_ms = 0;  ///< Standard deviation.
  JitterDistribution jitter_distribution = JitterDistribution::kNormal;
  double loss_percent = 0;
  /// Mean length of a loss burst in 20 ms periods. 0: each packet is lost independently.
  double loss_burst_frames = 0;
  double reorder_percent = 0;  ///< Such a packet arrives 20 ms late.
  double duplicate_percent = 0;
  double stall_every_s = 0;  ///< 0: never. Both directions stall together.
  double stall_ms = 0;
  /// With IP and UDP headers. 0: unlimited.
  double uplink_kbit_s = 0;
  double downlink_kbit_s = 0;
  size_t queue_bytes = 16'000;
  /// A room's members on this link are behind the same queues.
  bool is_shared = false;
  bool blocks_udp = false;
  bool blocks_ipv4 = false;
  bool blocks_ipv6 = false;
  /// If not 0, larger UDP datagrams are dropped, as by a firewall that lets only handshakes pass.
  size_t max_udp_bytes = 0;
  /// Added to the other delays, and looped from a random offset.
  std::shared_ptr<const DelayTrace> trace;
};

/// Returns the delay up and down without jitter, at a trace's median.
Duration compute_base_round_trip(const LinkProfile& profile);

enum class Direction { kUplink, kDownlink };

/// What a link does to one packet.
struct PacketOutcome {
  Duration delay{};  ///< Also set for a lost packet.
  bool is_lost = false;
  bool is_held = false;  ///< Reordered, or caught in a stall.
  bool is_duplicated = false;
};

/// One direction of a link. Each 20 ms period has its own random stream, so an additional packet
/// does not change the draws of later periods.
class LinkModel {
 public:
  /// Pass the same `seed` for both directions of a link.
  LinkModel(Direction direction, uint64_t seed);

  /// Leaves out the profile's bottleneck.
  PacketOutcome draw_outcome(const LinkProfile& profile, Time send_time);
  /// Adds one stall to the profile's.
  void stall_until(Time end) { stall_end_ = end; }
  /// Returns zero outside a stall.
  [[nodiscard]] Duration get_remaining_stall(const LinkProfile& profile, Time now) const;

 private:
  bool draw_event(double percent);
  bool draw_loss(const LinkProfile& profile, int64_t step_count);
  double draw_jitter_ms(const LinkProfile& profile);

  Direction direction_;
  SeededRandom random_;
  double stall_phase_;
  Time stall_end_ = Time::min();
  uint64_t direction_seed_ = 0;
  Duration period_offset_{};
  int64_t last_period_index_ = 0;
  bool is_in_loss_burst_ = false;
};

}  // namespace cuckoo::emulation
