#include "protocol/capture.h"

#include <gmock/gmock.h>

#include <set>

#include "base/random.h"

namespace cuckoo::protocol {
namespace {

const ByteSpan kCapturedPayload = as_byte_span(std::string_view("payload"));

pb::CaptureDeclaration declare_stamps(const std::set<Stamp>& stamps) {
  pb::CaptureDeclaration declaration;
  for (const Stamp stamp : stamps) add_declared_frame(declaration, stamp, kCapturedPayload);
  return declaration;
}

TEST(CaptureTest, FramesPastTheLimitOfVerifiedRangesStayUnverified) {
  pb::CaptureDeclaration declaration;
  declaration.set_instance_id(1);
  declaration.set_version(1);
  for (uint32_t index = 0; index < 4 * kMaxVerifiedRanges; index += 2)
    add_verified_frame(declaration, {1, index});
  EXPECT_EQ(declaration.verified_ranges_size(), kMaxVerifiedRanges);
  EXPECT_TRUE(parse_declaration(as_byte_span(declaration.SerializeAsString())));
  append_position(*declaration.mutable_verified_ranges(), 2, 0);
  EXPECT_FALSE(parse_declaration(as_byte_span(declaration.SerializeAsString())));
}

TEST(CaptureTest, AllFramesAreUnverifiedPastTheLimitOfUnverifiedRanges) {
  pb::CaptureDeclaration declaration;
  for (uint32_t index = 0; index < 2 * kMaxVerifiedRanges; index += 2) {
    add_unverified_frame(declaration, {1, index, 1});
    add_unverified_frame(declaration, {1, 0, 1});
  }
  EXPECT_EQ(declaration.unverified_ranges_size(), kMaxVerifiedRanges);
  EXPECT_FALSE(declaration.needs_timing_verification());
  add_unverified_frame(declaration, {2, 0, 1});
  EXPECT_THAT(declaration.unverified_ranges(), testing::IsEmpty());
  EXPECT_TRUE(declaration.needs_timing_verification());
}

TEST(CaptureTest, RemovingFramesEqualsNeverAddingThem) {
  SeededRandom random(1);
  const auto draw_stamp = [&] {
    return Stamp{static_cast<uint32_t>(1 + random.draw_index(3)),
                 static_cast<uint32_t>(random.draw_index(40))};
  };
  std::set<Stamp> stamps;
  while (stamps.size() < 100) stamps.insert(draw_stamp());
  pb::CaptureDeclaration declaration = declare_stamps(stamps);
  while (!stamps.empty()) {
    const Stamp stamp = draw_stamp();
    stamps.erase(stamp);
    remove_declared_frame(declaration, stamp, kCapturedPayload);
    ASSERT_EQ(declaration.SerializeAsString(), declare_stamps(stamps).SerializeAsString());
  }
}

TEST(CaptureTest, MalformedUploadsAreRefusedWithTheirCause) {
  const auto get_error = [](const std::function<void(pb::UploadRequest&)>& change_upload) {
    pb::UploadRequest upload;
    upload.set_take_number(2);
    upload.add_runs()->set_segment(2);
    upload.mutable_runs(0)->add_payloads("payload");
    change_upload(upload);
    const auto parsed = parse_upload(as_byte_span(upload.SerializeAsString()));
    return parsed ? "" : parsed.error().message;
  };
  using testing::HasSubstr;
  EXPECT_EQ(get_error([](auto&) {}), "");
  EXPECT_THAT(get_error([](auto& upload) { upload.clear_take_number(); }),
              HasSubstr("take_number"));
  EXPECT_THAT(get_error([](auto& upload) { *upload.add_runs() = upload.runs(0); }),
              HasSubstr("does not follow"));
  EXPECT_THAT(get_error([](auto& upload) { upload.mutable_runs(0)->set_first_frame_index(~0U); }),
              HasSubstr("first_frame_index 4294967295"));
  EXPECT_THAT(get_error([](auto& upload) { upload.mutable_runs(0)->add_payloads()->resize(321); }),
              HasSubstr("321 bytes"));
  EXPECT_THAT(get_error([](auto& upload) {
                for (size_t index = 0; index < kMaxUploadFrames; ++index)
                  upload.mutable_runs(0)->add_payloads("x");
              }),
              HasSubstr("501 frames"));
  EXPECT_THAT(get_error([](auto& upload) { upload.mutable_declaration()->set_instance_id(1); }),
              HasSubstr("version"));
}

}  // namespace
}  // namespace cuckoo::protocol
