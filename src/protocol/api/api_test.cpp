#include <gmock/gmock.h>

#include "protocol/api/api.pb.h"
#include "protocol/api/json.h"
#include "protocol/api/responses.h"
#include "protocol/api/target.h"

namespace cuckoo::api {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

TEST(JsonTest, WritesIdsAsHexadecimalAndEnumsInLowercase) {
  pb::Command command;
  command.set_id(0xfedcba9876543210);
  command.set_kind(pb::COMMAND_SET_GAIN);
  command.set_gain_db(0.1F);
  const std::string expected = R"({"id":"fedcba9876543210","kind":"set_gain","frame_index":0,)"
                               R"("user_id":"","flag":false,"gain_db":0.1,"take_number":0})";
  EXPECT_EQ(format_json(command), expected);
}

TEST(JsonTest, RoundTripsNestedMessagesBytesAndAnyScript) {
  pb::JoinGrant grant;
  grant.set_member_key(std::string("\0\xff\x10", 3));
  grant.mutable_state()->add_members()->set_name("<b>\"\\\n\x01 美空");
  grant.mutable_state()->mutable_settings()->set_preset(pb::PRESET_LOW_LATENCY);
  grant.mutable_state()->mutable_placement()->add_mixers()->add_media_addresses("[::1]:5");
  for (const int indent : {-1, 2}) {
    pb::JoinGrant parsed;
    ASSERT_TRUE(parse_json(format_json(grant, indent), UnknownFields::kReject, parsed));
    EXPECT_EQ(parsed.SerializeAsString(), grant.SerializeAsString());
  }
}

TEST(JsonTest, AcceptsAByteOrderMarkAndNull) {
  NewRoom room;
  ASSERT_TRUE(parse_json("\xef\xbb\xbf{\r\n\"seat_count\": 3, \"preset\": null}\r\n",
                         UnknownFields::kReject, room));
  EXPECT_EQ(room.seat_count(), 3);
}

TEST(JsonTest, ClientIgnoresFieldsAndEnumValuesOfANewerServer) {
  Room room;
  ASSERT_TRUE(parse_json(R"({"new": [1], "playback": "new", "sequence": 4})",
                         UnknownFields::kIgnore, room));
  EXPECT_EQ(room.sequence(), 4);
}

TEST(JsonTest, ErrorsNameTheField) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"members": [{}, {"role": "diva"}]})",
       "body.members[1].role must be one of: listener, singer, host"},
      {R"({"sequence": -1})", "body.sequence must be an integer from 0 to 4294967295"},
      {R"({"sequence": 1.5})", "body.sequence must be an integer"},
      {R"({"members": [{"gain_db": 1e39}]})", "finite"},
      {R"({"sequence": 1e999})", "overflows"},
      {R"({"room_id": "12"})", "16 hexadecimal digits"},
      {R"({"song": {"title": 1}})", R"(body.song has an unknown field "title")"},
      {"{", "not valid JSON"},
      {std::string(8000, '[') + std::string(8000, ']'), "body must be an object"},
  };
  for (const auto& [text, expected_message] : cases) {
    Room room;
    EXPECT_THAT(parse_json(text, UnknownFields::kReject, room).error().message,
                HasSubstr(expected_message));
  }
}

TEST(TargetTest, DecodesSegmentsAndTheQuery) {
  const Result<Target> target = parse_target("/v1/" + percent_encode("a/b+?é") + "?x=1+2&y&z=%3D");
  EXPECT_THAT(target->segments, ElementsAre("v1", "a/b+?é"));
  EXPECT_THAT(target->query, ElementsAre(Pair("x", "1 2"), Pair("y", ""), Pair("z", "=")));
  for (const char* text : {"", "v1", "/%", "/%4", "/%zz", "/%c3", "/?a=1&a=2"}) {
    EXPECT_FALSE(parse_target(text)) << text;
  }
}

TEST(ResponsesTest, EveryErrorCodeRoundTrips) {
  for (int value = 1; value <= static_cast<int>(ErrorCode::kInternal); ++value) {
    const auto code = static_cast<ErrorCode>(value);
    EXPECT_EQ(parse_error_response(make_error_response({code, "invalid UTF-8: \xff"})).code, code);
  }
}

TEST(ResponsesTest, ProxyErrorPageIsAnUnknownOutcome) {
  EXPECT_EQ(parse_error_response({.status = 503, .body = "<html>"}).code,
            ErrorCode::kUnknownOutcome);
}

}  // namespace
}  // namespace cuckoo::api
