#pragma once

#include <mutex>
#include <thread>

#include "app/cli/member_connection.h"
#include "audio/sample_source.h"
#include "client/api_client/coordinator_pool.h"
#include "client/audio_device.h"

namespace cuckoo::cli {

/// The backing track of a room's current song, from the cluster's stored songs or from a file.
class RoomBacking final : public client::BackingTrack {
 public:
  /// `connection` must outlive it.
  RoomBacking(MemberConnection& connection, const std::vector<std::string>& coordinators)
      : loop_(connection.loop),
        pool_(loop_, *connection.http_client, coordinators, connection.ticket, 0) {}

  /// Uses the file for every song. A positive `offset_ms` delays it.
  Status load_file(const std::string& path, double offset_ms);
  /// Silences the former song at once. Fails with kConflict if a later call has replaced `song`.
  Future<Status> load_song(pb::Song song);

  void read_backing(int64_t position, std::span<float> samples) override;

 private:
  Future<Result<std::vector<float>>> decode_track(std::string bytes);
  void set_samples(std::vector<float> samples);

  platform::EventLoop& loop_;
  api_client::CoordinatorPool pool_;
  bool uses_file_ = false;
  uint64_t load_count_ = 0;
  /// The audio thread never waits for it, and plays silence during a change.
  std::mutex mutex_;
  audio::SampleSource source_;
  std::jthread decoder_;
};

}  // namespace cuckoo::cli
