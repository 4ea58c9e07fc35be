#include "coordinator/songs/song_library.h"

#include <gmock/gmock.h>

#include "audio/synthetic_voice.h"
#include "coordinator/export/flac_writer.h"
#include "coordinator/songs/song_verification.h"
#include "harness/simulator/bucket.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::coordinator {
namespace {

/// Two nodes in front of one bucket.
class SongLibraryTest : public testing::Test {
 protected:
  using Request = simulator::Bucket::Request;

  SongLibraryTest() {
    const auto file = *exporting::OutputFile::create_unnamed();
    exporting::FlacWriter writer(file, 2);
    EXPECT_TRUE(writer.write_samples(audio::synthesize_voice(9, 200, 0.5F)) &&
                writer.finish_file());
    track.flac_bytes = *file->read_range(0, SIZE_MAX);
    track.sha256 = objects::hash_content(track.flac_bytes);
    track.source_bytes = "source";
    track.source_sha256 = objects::hash_content(track.source_bytes);
    index = std::make_shared<pb::TrackIndex>(*index_song_track(track.flac_bytes, track.sha256));
    song_id = track.sha256.substr(0, 16);
    lyrics.add_lines()->set_text("la");
  }

  Future<Result<api::StoredSong>> start_addition(SongLibrary& adder, const std::string& title) {
    return adder.add_song(title, track, *index, ++last_nonce);
  }

  bool add_song_with_lyrics(const std::string& title) {
    return cluster.wait_for(start_addition(library, title)) &&
           cluster.wait_for(library.set_lyrics(song_id, lyrics));
  }

  Result<api::StoredSong> get_song() { return cluster.wait_for(library.get_song(song_id, true)); }

  Result<std::string> read_track() {
    const Result<pb::SongEntry> entry = cluster.wait_for(library.get_entry(song_id));
    if (!entry) return entry.error();
    return cluster.wait_for(library.read_track(*entry, index, {0, 1 << 30}));
  }

  int count_damaged_songs() {
    int count = 0;
    EXPECT_TRUE(cluster.wait_for(verify_songs(client, [&](const auto&...) { ++count; })));
    return count;
  }

  /// Pauses the other node when its request with `request_number` arrives, and runs `interleave`.
  /// Returns false if the call made fewer requests.
  template <typename T>
  bool interrupt_call(int request_number, Future<T> call, const std::function<void()>& interleave) {
    int request_count = 0;
    bucket.request_hook = [&](const Request&) {
      if (++request_count == request_number) other_process.pause();
      return Status();
    };
    while (!call.is_ready() && request_count < request_number) cluster.run_for(1ms);
    bucket.request_hook = nullptr;
    if (request_count < request_number) return false;
    interleave();
    other_process.resume();
    EXPECT_TRUE(cluster.wait_for(std::move(call)));
    return true;
  }

  store::StoreCluster cluster;
  simulator::Bucket bucket{cluster.simulation.network};
  simulator::Process& other_process = cluster.simulation.world.create_process("other");
  simulator::BucketClient client{bucket, cluster.simulation.world.create_process("library")};
  simulator::BucketClient other_client{bucket, other_process};
  SongLibrary library{client};
  SongLibrary other_library{other_client};
  exporting::BackingTrack track;
  std::shared_ptr<pb::TrackIndex> index;
  std::string song_id;
  api::Lyrics lyrics;
  uint64_t last_nonce = 0;
};

TEST_F(SongLibraryTest, ADeletionDuringAnAdditionLeavesTheSongWholeOrNothing) {
  for (int number = 1;; ++number) {
    ASSERT_TRUE(add_song_with_lyrics("Old"));
    const auto delete_song = [&] { EXPECT_TRUE(cluster.wait_for(library.delete_song(song_id))); };
    if (!interrupt_call(number, start_addition(other_library, "New"), delete_song)) break;
    EXPECT_TRUE(get_song() ? *read_track() == track.flac_bytes : bucket.objects.empty()) << number;
  }
}

TEST_F(SongLibraryTest, AnAdditionDuringADeletionLeavesTheSongWholeOrNothing) {
  int survivor_count = 0;
  for (int number = 1;; ++number) {
    ASSERT_TRUE(add_song_with_lyrics("Old"));
    const auto add_song = [&] { EXPECT_TRUE(add_song_with_lyrics("New")); };
    if (!interrupt_call(number, other_library.delete_song(song_id), add_song)) break;
    const Result<api::StoredSong> song = get_song();
    if (!song) {
      EXPECT_THAT(bucket.objects, testing::IsEmpty()) << number;
      continue;
    }
    ++survivor_count;
    EXPECT_EQ(song->title(), "New");
    EXPECT_EQ(song->lyrics().lines_size(), 1);
    EXPECT_EQ(count_damaged_songs(), 0);
  }
  EXPECT_GT(survivor_count, 0);
}

TEST_F(SongLibraryTest, LyricsThatADeletionOvertakesDoNotReturn) {
  ASSERT_TRUE(add_song_with_lyrics("Old"));
  ASSERT_TRUE(interrupt_call(1, other_library.set_lyrics(song_id, lyrics),
                             [&] { EXPECT_TRUE(cluster.wait_for(library.delete_song(song_id))); }));
  EXPECT_THAT(bucket.objects, testing::IsEmpty());
}

TEST_F(SongLibraryTest, ConcurrentAdditionsKeepOneSetOfParts) {
  const auto add_song = [&] { EXPECT_TRUE(add_song_with_lyrics("First")); };
  ASSERT_TRUE(interrupt_call(2, start_addition(other_library, "Second"), add_song));
  EXPECT_EQ(get_song()->lyrics().lines_size(), 1);
  EXPECT_EQ(cluster.wait_for(library.list_songs("", 10))->songs(0).title(), "Second");
  EXPECT_EQ(bucket.objects.size(), 6);
}

TEST_F(SongLibraryTest, ADeletionIsUnavailableOnlyWithoutEffectAndARetryFinishesIt) {
  for (int number = 1;; ++number) {
    ASSERT_TRUE(add_song_with_lyrics("Song"));
    int request_count = 0;
    bucket.request_hook = [&](const Request&) {
      return ++request_count == number ? Error{ErrorCode::kUnavailable, "throttled"} : Status();
    };
    const Status status = cluster.wait_for(library.delete_song(song_id));
    bucket.request_hook = nullptr;
    if (status) {
      EXPECT_THAT(bucket.objects, testing::IsEmpty()) << number;
      if (request_count < number) break;
      continue;
    }
    if (status.has_error(ErrorCode::kUnavailable)) {
      EXPECT_EQ(get_song()->lyrics().lines_size(), 1) << number;
      EXPECT_EQ(count_damaged_songs(), 0);
    } else {
      EXPECT_TRUE(status.has_error(ErrorCode::kUnknownOutcome));
      EXPECT_TRUE(get_song().has_error(ErrorCode::kNotFound));
    }
    EXPECT_TRUE(cluster.wait_for(library.delete_song(song_id)));
    EXPECT_THAT(bucket.objects, testing::IsEmpty()) << number;
  }
}

TEST_F(SongLibraryTest, ADeletionNeedsNoFreeSpace) {
  ASSERT_TRUE(add_song_with_lyrics("Song"));
  bucket.request_hook = [](const Request& request) {
    return request.kind == Request::Kind::kPut ? Error{ErrorCode::kUnavailable, "full"} : Status();
  };
  EXPECT_TRUE(cluster.wait_for(library.delete_song(song_id)));
  EXPECT_THAT(bucket.objects, testing::IsEmpty());
}

TEST_F(SongLibraryTest, DamageToAnyObjectIsFoundAndNeverServed) {
  ASSERT_TRUE(add_song_with_lyrics("Old") && add_song_with_lyrics("New"));
  const std::string expected_song = get_song()->SerializeAsString();
  for (auto& [key, content] : bucket.objects) {
    if (key.starts_with(kSongIndexPrefix)) continue;
    const std::string original = content;
    for (size_t offset = 0; offset < original.size(); offset += 1 + original.size() / 30) {
      for (const bool is_cut : {false, true}) {
        content[offset] ^= 4;
        if (is_cut) content.resize(offset);
        const Result<api::StoredSong> song = get_song();
        EXPECT_TRUE(song ? song->SerializeAsString() == expected_song
                         : song.has_error(ErrorCode::kDataLoss))
            << key << " " << offset;
        const Result<std::string> bytes = read_track();
        EXPECT_TRUE(bytes ? *bytes == track.flac_bytes : bytes.has_error(ErrorCode::kDataLoss));
        EXPECT_EQ(count_damaged_songs(), 1) << key << " " << offset;
        EXPECT_EQ(cluster.wait_for(library.list_songs("", 10))->songs(0).id(), song_id);
        content = original;
      }
    }
  }
  bucket.objects[make_song_key(kSongEntryPrefix, song_id)].back() ^= 1;
  EXPECT_TRUE(cluster.wait_for(library.delete_song(song_id)));
  EXPECT_THAT(bucket.objects, testing::IsEmpty());
}

TEST_F(SongLibraryTest, ASongOfAnEarlierReleaseIsReadRenamedAndDeleted) {
  api::StoredSong song;
  song.set_id(song_id);
  song.set_title("Old");
  song.set_track_hash(track.sha256);
  bucket.objects = {{"songs/v1/entries/" + song_id, song.SerializeAsString()},
                    {"songs/v1/lyrics/" + song_id, lyrics.SerializeAsString()},
                    {"songs/v1/sources/" + song_id, track.source_bytes},
                    {"songs/v1/tracks/" + song_id, track.flac_bytes}};
  EXPECT_TRUE(*read_track() == track.flac_bytes);
  EXPECT_EQ(count_damaged_songs(), 0);
  ASSERT_TRUE(cluster.wait_for(start_addition(library, "New")));
  EXPECT_EQ(get_song()->title(), "New");
  EXPECT_EQ(get_song()->lyrics().lines_size(), 1);
  EXPECT_TRUE(cluster.wait_for(library.delete_song(song_id)));
  EXPECT_THAT(bucket.objects, testing::IsEmpty());
}

}  // namespace
}  // namespace cuckoo::coordinator
