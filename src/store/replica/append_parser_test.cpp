#include "store/replica/append_parser.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace cuckoo::store {
namespace {

std::string make_request_bytes() {
  pb::AppendRequest request;
  for (const std::string blob : {"first", "", "third"}) {
    pb::Chunk& chunk = *request.add_chunks();
    chunk.set_room_id(request.chunks_size());
    chunk.set_blob(blob);
    chunk.add_users()->set_user_hash("hash");
    request.add_group_epochs(300);
  }
  request.set_uploading_member_id(2);
  return request.SerializeAsString();
}

std::optional<std::string> parse_and_serialize(const std::string& bytes) {
  std::optional<ParsedAppend> parsed = parse_append_request(bytes);
  if (!parsed) return std::nullopt;
  for (int index = 0; index < parsed->request.chunks_size(); ++index)
    parsed->request.mutable_chunks(index)->set_blob(std::string(parsed->blobs.at(index)));
  return parsed->request.SerializeAsString();
}

TEST(AppendParser, PointsIntoTheRequestInsteadOfCopyingBlobs) {
  const std::string bytes = make_request_bytes();
  const ParsedAppend parsed = parse_append_request(bytes).value();
  EXPECT_EQ(parsed.request.chunks(2).blob(), "");
  EXPECT_EQ(parsed.blobs.at(2).data(), bytes.data() + bytes.find("third"));
  EXPECT_EQ(parse_and_serialize(bytes), bytes);
}

TEST(AppendParser, AgreesWithProtobufOnMutatedRequests) {
  SeededRandom random(1);
  size_t valid_count = 0;
  for (int iteration = 0; iteration < 50'000; ++iteration) {
    std::string bytes = make_request_bytes();
    for (size_t count = random.draw_index(3); count > 0; --count)
      bytes[random.draw_index(bytes.size())] = static_cast<char>(random());
    if (random.draw_index(4) == 0) bytes.resize(random.draw_index(bytes.size()));
    pb::AppendRequest request;
    const bool is_valid = request.ParseFromString(bytes);
    valid_count += is_valid;
    ASSERT_EQ(parse_and_serialize(bytes),
              is_valid ? std::optional(request.SerializeAsString()) : std::nullopt);
  }
  EXPECT_GT(valid_count, 10'000);
  EXPECT_LT(valid_count, 40'000);
}

}  // namespace
}  // namespace cuckoo::store
