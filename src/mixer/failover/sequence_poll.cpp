#include "mixer/failover/sequence_poll.h"

namespace cuckoo::mixer {

Future<int> count_replies(std::vector<SequenceReply> replies, int quorum_size,
                          const std::function<void(uint32_t)>& on_sequence) {
  if (replies.empty()) return make_ready_future(0);
  struct Poll {
    size_t pending_count = 0;
    int success_count = 0;
    Promise<int> promise;
  };
  const auto poll = std::make_shared<Poll>();
  poll->pending_count = replies.size();
  for (SequenceReply& reply : replies) {
    reply.then([poll, quorum_size, on_sequence](const Result<uint32_t>& sequence) {
      if (sequence) {
        on_sequence(*sequence);
        ++poll->success_count;
      }
      if (--poll->pending_count == 0 || poll->success_count == quorum_size)
        poll->promise.resolve(poll->success_count);
    });
  }
  return poll->promise.get_future();
}

}  // namespace cuckoo::mixer
