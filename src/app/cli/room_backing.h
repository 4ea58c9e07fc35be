#pragma once

#include <mutex>
#include <thread>

#include "app/cli/member_connection.h"
#include "audio/sample_source.h"
#include "client/api_client/coordinator_pool.h"
#include "client/audio_device.h"

namespace cuckoo::cli {

/// The backing track of a room's current song: a stored song in stereo, or a file in mono.
class RoomBacking final : public client::BackingTrack {
 public:
  struct Track {
    std::vector<float> mid;
    std::vector<float> side;
  };

  /// `connection` must outlive it.
  RoomBacking(MemberConnection& connection, const std::vector<std::string>& coordinators)
      : loop_(connection.loop),
        pool_(loop_, *connection.http_client, coordinators, connection.ticket, 0) {}

  /// Uses the file for every song. A positive `offset_ms` delays it.
  Status load_file(const std::string& path, double offset_ms);
  /// Silences the former song at once. Fails with kConflict if a later call has replaced `song`.
  Future<Status> load_song(pb::Song song);

  void read_backing(int64_t position, std::span<float> samples) override {
    mid_channel_.read_backing(position, samples);
  }
  BackingTrack* get_side_channel() override { return &side_channel_; }

 private:
  /// The audio thread never waits for it, and gets silence during a change of its source.
  class Channel final : public BackingTrack {
   public:
    void set_source(audio::SampleSource source);
    void read_backing(int64_t position, std::span<float> samples) override;

   private:
    std::mutex mutex_;
    audio::SampleSource source_;
  };

  Future<Result<Track>> decode_track(std::string bytes);
  void set_track(Track track);

  platform::EventLoop& loop_;
  api_client::CoordinatorPool pool_;
  bool uses_file_ = false;
  uint64_t load_count_ = 0;
  pb::Song loaded_song_;
  Channel mid_channel_;
  Channel side_channel_;
  std::jthread decoder_;
};

}  // namespace cuckoo::cli
