#pragma once

#include <set>

#include "harness/tap/packet_tap.h"

namespace cuckoo::tap {

/// Replaces the times at which frames reached mixers and mixes left them, which the load generator
/// sees across the real network, with those of `taps`. Each tap's clock is shifted by one constant,
/// so intervals at a mixer are exact and the machines' clocks need not agree. The taps' probes
/// replace those of `history`. The mixers with `local_node_ids` ran on the load generator's
/// machine, and keep their times and probes.
///
/// Returns the number of uplink records whose packet the network lost. Fails, and changes nothing,
/// unless the taps hold every other mix of `history`.
Result<size_t> merge_taps(std::vector<TapFile> taps, history::History& history, size_t thread_count,
                          const std::set<std::string>& local_node_ids = {});

}  // namespace cuckoo::tap
