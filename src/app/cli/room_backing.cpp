#include "app/cli/room_backing.h"

#include "audio/file/audio_file.h"
#include "platform/files.h"
#include "protocol/api/api.pb.h"
#include "protocol/api/target.h"

namespace cuckoo::cli {
namespace {

constexpr api_client::RetryPolicy kTrackDownloadPolicy{.hedge_delay = 30s, .timeout = 5min};

Result<RoomBacking::Track> decode_audio_bytes(std::string_view bytes) {
  const auto directory = platform::create_temporary_directory();
  if (!directory) return directory.error();
  const std::filesystem::path path = **directory / "track";
  if (const Status status = platform::write_private_file(path, bytes); !status)
    return status.error();
  Result<std::vector<float>> mid = audio::read_audio_file(path, audio::Signal::kMid);
  if (!mid) return mid.error();
  Result<std::vector<float>> side = audio::read_audio_file(path, audio::Signal::kSide);
  if (!side) return side.error();
  return RoomBacking::Track{std::move(*mid), std::move(*side)};
}

}  // namespace

Status RoomBacking::load_file(const std::string& path, double offset_ms) {
  const Result<audio::SampleSource> source = read_optional_audio(path, offset_ms, "--backing");
  if (!source) return source.error();
  uses_file_ = true;
  mid_channel_.set_source(*source);
  return {};
}

Future<Status> RoomBacking::load_song(pb::Song song) {
  if (uses_file_) co_return Status();
  // A member that regains its seat in mid-song keeps its track.
  if (song.id() == loaded_song_.id() && song.track_hash() == loaded_song_.track_hash() &&
      !song.id().empty())
    co_return Status();
  const uint64_t load_number = ++load_count_;
  const Error outdated_error{ErrorCode::kConflict, "the song has changed"};
  loaded_song_.Clear();
  set_track({});
  if (song.id().empty()) co_return Status();
  const std::string path = "/v1/member/songs/" + api::percent_encode(song.id());
  const http::Request song_request{.target = path};
  const Result<api::StoredSong> stored = co_await pool_.call_api<api::StoredSong>(song_request);
  if (!stored) co_return stored.error();
  if (load_number != load_count_) co_return outdated_error;
  if (stored->track_hash() != song.track_hash())
    co_return Error{ErrorCode::kNotFound, "the stored song has another track_hash"};
  const http::Request track_request{.target = path + "/track"};
  Result<http::Response> track = co_await pool_.send_request(track_request, kTrackDownloadPolicy);
  if (!track) co_return track.error();
  if (load_number != load_count_) co_return outdated_error;
  auto decoding = decode_track(std::move(track->body));
  Result<Track> decoded = co_await decoding;
  if (!decoded) co_return decoded.error();
  if (load_number != load_count_) co_return outdated_error;
  set_track(std::move(*decoded));
  loaded_song_ = std::move(song);
  co_return Status();
}

Future<Result<RoomBacking::Track>> RoomBacking::decode_track(std::string bytes) {
  // Only the loop's thread may copy or destroy a Promise.
  const auto result = std::make_shared<Promise<Result<Track>>>();
  auto future = result->get_future();
  decoder_ = std::jthread([this, result = result, bytes = std::move(bytes),
                           previous = std::move(decoder_)]() mutable {
    loop_.post_callback([result = std::move(result), track = decode_audio_bytes(bytes)]() mutable {
      result->resolve(std::move(track));
    });
  });
  return future;
}

void RoomBacking::set_track(Track track) {
  mid_channel_.set_source(audio::make_sample_source(std::move(track.mid)));
  side_channel_.set_source(audio::make_sample_source(std::move(track.side)));
}

void RoomBacking::Channel::set_source(audio::SampleSource source) {
  const std::lock_guard lock(mutex_);
  source_.swap(source);
}

void RoomBacking::Channel::read_backing(int64_t position, std::span<float> samples) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && source_) source_(position, samples);
}

}  // namespace cuckoo::cli
