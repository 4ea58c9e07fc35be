#include "mixer/writer_thread.h"

#include <gtest/gtest.h>

#include "platform/server/transport_thread.h"
#include "store/client/store_transport.h"
#include "store/client/take_state.h"

namespace cuckoo::mixer {
namespace {

/// A WriterThread on a real thread, between a thread that acts as the mix thread and the test's
/// thread, which is the control thread and also answers as three stores.
class ThreadedWriterThreadTest : public testing::Test {
 protected:
  static constexpr protocol::Key kSecret{1};
  static constexpr RoomId kRoomId = 7;
  static constexpr MemberId kFencedMemberId = 2;
  static constexpr uint32_t kTakeNumber = 1;
  static constexpr uint32_t kSegment = 1;

  ThreadedWriterThreadTest() {
    const std::string address =
        format_socket_address(*store_transport.listen(*parse_socket_address("127.0.0.1:0")));
    const auto map = std::make_shared<pb::PlacementMap>();
    pb::PlacementGroup group;
    for (uint32_t index = 0; index < store::kReplicaCount; ++index) {
      pb::PlacedStore& placed_store = *map->add_stores();
      placed_store.set_node_id(std::to_string(index));
      placed_store.set_address(store::make_store_address(placed_store.node_id(), address));
      group.add_store_indexes(index);
      serve_store(placed_store.node_id());
    }
    while (map->groups_size() < static_cast<int>(store::kGroupCount)) *map->add_groups() = group;
    writer.set_map(map);
    thread.start("writer");
  }
  ~ThreadedWriterThreadTest() override { thread.stop(); }

  void serve_store(const std::string& node_id) {
    store_transport.set_method_handler(
        node_id + "@" + pb::AppendRequest().GetTypeName(), [this, node_id](const auto& bytes) {
          pb::AppendRequest request;
          EXPECT_TRUE(request.ParseFromString(bytes));
          pb::AppendResponse response;
          for (const pb::Chunk& chunk : request.chunks()) {
            record_chunk(node_id, chunk);
            response.add_outcomes(pb::APPEND_SYNCED);
          }
          return make_ready_future<Result<std::string>>(response.SerializeAsString());
        });
    store_transport.set_method_handler(
        node_id + "@" + pb::ReadCaptureFencesRequest().GetTypeName(), [](const auto& bytes) {
          pb::ReadCaptureFencesRequest request;
          EXPECT_TRUE(request.ParseFromString(bytes));
          pb::ReadCaptureFencesResponse response;
          while (response.entries_size() < request.entries_size()) {
            auto& entry = *response.add_entries();
            entry.set_is_counted(true);
            pb::CaptureFence& fence = *entry.add_fences();
            fence.set_member_id(kFencedMemberId);
            fence.set_number(1);
          }
          return make_ready_future<Result<std::string>>(response.SerializeAsString());
        });
  }

  void record_chunk(const std::string& node_id, const pb::Chunk& chunk) {
    const store::BlobKey key{chunk.segment(), chunk.block_index(), chunk.id()};
    std::vector<store::ChunkFrame> chunk_frames;
    EXPECT_TRUE(store::parse_chunk(chunk.blob(), {kRoomId, kTakeNumber}, key, chunk_frames));
    stored_keys.insert(key);
    for (const pb::TakeState::User& user : chunk.users())
      user_hashes[user.member_id()] = user.user_hash();
    for (const store::ChunkFrame& frame : chunk_frames) {
      EXPECT_EQ(frame.payload, std::to_string(frame.frame_index));
      EXPECT_TRUE(user_hashes.contains(frame.member_id));
      holders[make_receipt(frame.member_id, frame.frame_index)].insert(node_id);
    }
  }

  static uint64_t make_receipt(MemberId member_id, uint32_t frame_index) {
    return uint64_t{member_id} << 32 | frame_index;
  }

  /// Queues each member's frames from `first_index` on a new thread, and waits until that thread
  /// has `receipt_count` receipts. Returns them.
  std::multiset<uint64_t> save_frames(const std::vector<MemberId>& member_ids, uint32_t first_index,
                                      uint32_t frame_count, size_t receipt_count) {
    std::multiset<uint64_t> saved_receipts;
    std::atomic<bool> is_done = false;
    std::thread mix_thread([&] {
      for (size_t index = 0; saved_receipts.size() < receipt_count;
           std::this_thread::sleep_for(100us)) {
        FrameToSave* slot = nullptr;
        for (;
             index < frame_count * member_ids.size() && (slot = frames.get_free_slot()) != nullptr;
             ++index, frames.push()) {
          const MemberId member_id = member_ids[index % member_ids.size()];
          const uint32_t frame_index = first_index + index / member_ids.size();
          *slot = {kRoomId,
                   make_receipt(member_id, frame_index),
                   member_id,
                   {kSegment, frame_index, kTakeNumber}};
          slot->payload.assign(as_byte_span(std::to_string(frame_index)));
        }
        for (; const ReceiptRange* range = receipts.get_front(); receipts.pop()) {
          for (uint64_t receipt = range->first; receipt < range->get_end(); ++receipt)
            saved_receipts.insert(receipt);
        }
      }
      is_done = true;
    });
    wait_until([&] {
      std::ignore = writer.get_status();
      return is_done.load();
    });
    mix_thread.join();
    return saved_receipts;
  }

  void wait_until(const std::function<bool()>& condition) {
    while (!condition()) loop.run_until_ready(loop.sleep_for(1ms));
  }

  void set_user_id(MemberId member_id, const std::string& user_id) {
    user_ids.emplace_back(member_id, user_id);
    writer.set_user_ids(kRoomId, std::make_shared<UserIds>(user_ids));
  }

  platform::EventLoop loop;
  platform::TlsTransport store_transport{loop, platform::create_tcp_connector(loop), {kSecret}};
  std::map<uint64_t, std::set<std::string>> holders;
  std::set<store::BlobKey> stored_keys;
  std::map<MemberId, std::string> user_hashes;
  UserIds user_ids;
  size_t query_count = 0;
  size_t dropped_report_count = 0;
  std::optional<store::CaptureAuthority::Permits> permits;

  SpscQueue<FrameToSave> frames{256};
  /// Too small for one chunk's receipts.
  SpscQueue<ReceiptRange> receipts{2};
  SeededRandom random{1};
  platform::TransportThread thread{platform::create_tcp_connector, {kSecret}};
  WriterThread writer{{{thread.get_loop(), random, thread.get_transport()},
                       std::bind_front(&platform::EventLoop::post_callback, &thread.get_loop()),
                       std::bind_front(&platform::EventLoop::post_callback, &loop)},
                      store::create_frame_writer,
                      {.resolve_fence =
                           [this](const auto& /*query*/) {
                             ++query_count;
                             return permits;
                           },
                       .report_dropped_frames = [this](RoomId) { ++dropped_report_count; }},
                      frames,
                      receipts};
};

TEST_F(ThreadedWriterThreadTest, AcknowledgesEachFrameOnceAfterTwoStoresHaveIt) {
  for (const MemberId member_id : {1, 3, 4}) set_user_id(member_id, std::to_string(member_id));
  const std::multiset<uint64_t> saved_receipts = save_frames({1, 3, 4}, 0, 600, 1800);
  EXPECT_EQ(holders.size(), 1800);
  for (const auto& [receipt, node_ids] : holders) {
    ASSERT_EQ(saved_receipts.count(receipt), 1);
    ASSERT_GE(node_ids.size(), 2);
  }
  EXPECT_EQ(user_hashes.at(3), store::hash_user_id("3"));
  EXPECT_EQ(loop.run_until_ready(writer.list_saved_chunks({kRoomId, kTakeNumber})),
            store::BlobKeys(stored_keys.begin(), stored_keys.end()));
  wait_until([&] { return writer.get_status().saved_frame_count == 1800; });
}

TEST_F(ThreadedWriterThreadTest, KeepsTheFramesThatFollowARelease) {
  for (uint32_t round = 0; round < 3; ++round) {
    writer.release_room(kRoomId);
    set_user_id(10 + round, "user");
    EXPECT_TRUE(save_frames({10 + round}, round, 1, 1).contains(make_receipt(10 + round, round)));
  }
}

TEST_F(ThreadedWriterThreadTest, HoldsFencedFramesUntilTheControlThreadDecides) {
  set_user_id(1, "first");
  set_user_id(kFencedMemberId, "second");
  save_frames({kFencedMemberId, 1}, 0, 10, 10);
  wait_until([&] { return query_count >= 2; });
  EXPECT_EQ(dropped_report_count, 0);

  permits.emplace();
  wait_until([&] { return dropped_report_count > 0; });
  save_frames({1}, 10, 1, 1);
  EXPECT_EQ(holders.size(), 11);
  EXPECT_EQ(holders.rbegin()->first, make_receipt(1, 10));
}

}  // namespace
}  // namespace cuckoo::mixer
