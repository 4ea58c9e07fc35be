#pragma once

#include <functional>
#include <vector>

#include "base/future.h"

namespace cuckoo::mixer {

/// The highest sequence number of a room that one of its stores or mixers knows.
using SequenceReply = Future<Result<uint32_t>>;

/// Resolves with the number of successful replies, once that is `quorum_size` or all have ended.
/// `on_sequence` gets each one's value, also after that.
Future<int> count_replies(std::vector<SequenceReply> replies, int quorum_size,
                          const std::function<void(uint32_t)>& on_sequence);

}  // namespace cuckoo::mixer
