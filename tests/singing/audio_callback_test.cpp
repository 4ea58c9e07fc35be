#include <mutex>

#include "audio/synthetic_voice.h"
#include "tests/allocation_counter/allocation_counter.h"
#include "tests/singing/singing_fixture.h"

namespace {
thread_local size_t lock_count = 0;
}

// NOLINTBEGIN(readability-identifier-naming): the linker's --wrap option chooses these names.
extern "C" int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
extern "C" int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  ++lock_count;
  return __real_pthread_mutex_lock(mutex);
}
// NOLINTEND(readability-identifier-naming)

namespace cuckoo::test {
namespace {

size_t count_allocations_and_locks() { return get_allocation_count() + lock_count; }

/// The virtual sound card runs exactly the audio callback between these two calls.
class CallbackProbe final : public emulation::RecordedPerformer {
 public:
  using RecordedPerformer::RecordedPerformer;
  void sing_block(std::span<const client::SongPosition> positions,
                  std::span<float> microphone) override {
    RecordedPerformer::sing_block(positions, microphone);
    count_before_ = count_allocations_and_locks();
  }
  void hear_block(std::span<const client::SongPosition> /*positions*/,
                  std::span<const float> /*speaker*/, Time /*heard_at*/) override {
    violation_count += count_allocations_and_locks() - count_before_;
  }

  size_t violation_count = 0;

 private:
  size_t count_before_ = 0;
};

using AudioCallbackTest = SingingFixture;

TEST_F(AudioCallbackTest, TheCountersSeeAllocationsAndLocks) {
  const size_t count_before = count_allocations_and_locks();
  const auto mutex = std::make_unique<std::mutex>();
  const std::lock_guard lock(*mutex);
  EXPECT_EQ(count_allocations_and_locks(), count_before + 2);
}

TEST_F(AudioCallbackTest, NeverAllocatesOrLocks) {
  const auto voice = audio::synthesize_voice(1, 300, 0.9F);
  const auto probe = std::make_shared<CallbackProbe>(voice, voice);
  for (const pb::Role role : {pb::ROLE_SINGER, pb::ROLE_SINGER, pb::ROLE_LISTENER}) {
    add_member({.role = role,
                .link = {.delay_ms = 30, .jitter_ms = 10, .loss_percent = 10},
                .performer = probe});
  }
  start_song();
  cluster.run_for(2s);
  apply_command(pb::COMMAND_SEEK, 10);
  members[0].member->change_latency({.output = 270ms}, 100ms);
  EXPECT_GT(measure_pair(members[1], members[2], 3s).concealed_percent, 0);
  for (const RecordingMember& member : members)
    probe->violation_count -= member.own_allocation_count;
  EXPECT_EQ(probe->violation_count, 0);
}

}  // namespace
}  // namespace cuckoo::test
