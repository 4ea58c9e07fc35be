#pragma once

#include <fmt/core.h>

#include "app/config/secret_file.h"
#include "audio/opus_codec.h"
#include "benchmarks/api/benchmark_cluster.h"
#include "protocol/crypto.h"
#include "store/client/take_writer.h"

namespace cuckoo::benchmarks {

inline std::vector<protocol::Key> load_cluster_secret(local_cluster::LocalCluster& cluster) {
  const auto lines = get_or_throw(config::load_secrets(
      "cluster_secret_file", cluster.get_etcd().get_credentials().cluster_secret));
  return {protocol::compute_sha256(as_byte_span(lines.front()))};
}

/// Writes takes to the stores as a mixer does, but faster than they can be sung.
class TakeRecorder {
 public:
  /// Each singer repeats one of `voices`.
  TakeRecorder(Environment environment, const std::vector<std::vector<float>>& voices)
      : environment_(environment),
        writer_(store::create_take_writer(environment_, [this](auto receipts) {
          for (const ReceiptRange& range : receipts) unsaved_count_ -= range.count;
          if (unsaved_count_ != 0) return;
          environment_.scheduler.schedule_after(0s, [saved = all_saved_] { saved.resolve({}); });
        })) {
    for (const std::vector<float>& voice : voices)
      voices_.push_back(audio::encode_stream(voice, audio::kUplinkEncoderSettings));
  }

  /// Saves the positions of every singer. One call runs at a time.
  Future<Status> save_frames(TakeId take_id, uint32_t first_index, uint32_t frame_count) {
    all_saved_ = {};
    unsaved_count_ = frame_count * voices_.size();
    for (uint32_t index = first_index; index < first_index + frame_count; ++index) {
      for (MemberId member_id = 1; member_id <= voices_.size(); ++member_id) {
        writer_->append_frame(take_id.room_id, member_id, {take_id.number, index, take_id.number},
                              voices_[member_id - 1][index % voices_[member_id - 1].size()], 0, {});
      }
    }
    return all_saved_.get_future();
  }

  /// The singers' user ids are "<room id>-<member id>".
  Future<Status> record_take(TakeId take_id, uint32_t frame_count, std::string song_id = "") {
    for (uint32_t index = 0; index < frame_count; index += kBatchFrameCount) {
      std::ignore =
          co_await save_frames(take_id, index, std::min(kBatchFrameCount, frame_count - index));
    }
    pb::TakeDescription take;
    take.set_room_id(take_id.room_id);
    take.mutable_song()->set_id(song_id);
    take.set_number(take_id.number);
    take.set_stop_sequence(take_id.number + 1);
    take.add_segments()->set_sequence(take_id.number);
    take.mutable_segments(0)->set_take_number(take_id.number);
    take.add_segments()->set_sequence(take.stop_sequence());
    take.mutable_segments(1)->set_start_tick(frame_count);
    for (MemberId member_id = 1; member_id <= voices_.size(); ++member_id) {
      pb::Participant& singer = *take.add_participants();
      singer.set_member_id(member_id);
      singer.set_user_id(fmt::format("{}-{}", format_room_id(take_id.room_id), member_id));
      singer.set_is_complete(true);
      singer.set_name(fmt::format("Singer {}", member_id));
    }
    co_return co_await writer_->seal_take(take);
  }

 private:
  static constexpr uint32_t kBatchFrameCount = 1min / kFrameDuration;

  Environment environment_;
  std::unique_ptr<store::TakeWriter> writer_;
  std::vector<std::vector<audio::Packet>> voices_;
  size_t unsaved_count_ = 0;
  Promise<Status> all_saved_;
};

}  // namespace cuckoo::benchmarks
