#include <gtest/gtest.h>

#include "protocol/announcement_log.h"
#include "protocol/compact_wire.h"
#include "protocol/handshake.h"
#include "protocol/media_packets.h"
#include "protocol/room_state.h"
#include "protocol/ticket.h"

namespace cuckoo::protocol {
namespace {

constexpr Key kSecret{1};
constexpr Key kOtherSecret{2};

std::vector<uint8_t> copy_bytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }

/// Expects `is_accepted` for `datagram`, and for no truncation or single-bit change of it.
void expect_tamper_proof(std::vector<uint8_t> datagram,
                         const std::function<bool(ByteSpan)>& is_accepted) {
  EXPECT_TRUE(is_accepted(datagram));
  for (size_t index = 0; index < datagram.size(); ++index) {
    EXPECT_FALSE(is_accepted(ByteSpan(datagram).first(index))) << index;
    datagram[index] ^= 1;
    EXPECT_FALSE(is_accepted(datagram)) << index;
    datagram[index] ^= 1;
  }
}

TEST(Ticket, IsBoundToItsSecretAndExpiry) {
  pb::TicketClaims claims;
  claims.set_user_id("user");
  claims.set_expires_unix_ms(1000);
  const std::string ticket = issue_ticket(kSecret, claims);
  EXPECT_EQ(verify_ticket(kSecret, ticket)->user_id(), "user");
  EXPECT_TRUE(check_ticket_expiry(*verify_ticket(kSecret, ticket), WallTime(999ms)));
  EXPECT_FALSE(check_ticket_expiry(*verify_ticket(kSecret, ticket), WallTime(1000ms)));
  EXPECT_FALSE(verify_ticket(kOtherSecret, ticket));
  expect_tamper_proof(copy_bytes(as_byte_span(ticket)), [](ByteSpan bytes) {
    return static_cast<bool>(verify_ticket(kSecret, as_string_view(bytes)));
  });
}

TEST(Handshake, IsAuthenticatedAndDoesNotAmplify) {
  const Hello hello{.room_id = 5, .join_sequence = 3};
  const Key member_key = derive_member_key(kSecret, 5, 3);
  DatagramBuffer buffer;
  const auto hello_bytes = copy_bytes(write_hello(hello, member_key, buffer));
  const auto welcome_bytes = copy_bytes(write_welcome({}, member_key, buffer));
  EXPECT_EQ(hello_bytes.size(), Hello::kBytes);
  EXPECT_LE(welcome_bytes.size(), hello_bytes.size());
  expect_tamper_proof(hello_bytes,
                      [](ByteSpan bytes) { return read_hello(bytes, kSecret).has_value(); });
  expect_tamper_proof(welcome_bytes,
                      [&](ByteSpan bytes) { return read_welcome(bytes, member_key).has_value(); });
  EXPECT_FALSE(
      read_hello(write_hello({.room_id = 6, .join_sequence = 3}, member_key, buffer), kSecret));
}

TEST(MediaPackets, UplinkRoundTripsWithinItsStatedOverhead) {
  const std::vector<uint8_t> payload(kMaxPayloadBytes, 7);
  UplinkPacket packet{.is_capturing = true,
                      .lead = -3ms,
                      .alarm_time = RoomTime(1s),
                      .report = ClientReport{.drift_ppm = -100},
                      .path_token = 9,
                      .mix_byte_limit = 400,
                      .frame_count = 2};
  packet.frames.fill({true, 1, 2, {3, 4, 5}, payload});
  PacketCipher cipher(kSecret);
  DatagramBuffer buffer;
  const auto datagram = copy_bytes(write_uplink({1, 2}, packet, cipher, buffer));
  EXPECT_LE(datagram.size(),
            kMaxPacketOverheadBytes + 2 * (kMaxFrameOverheadBytes + payload.size()));

  const UplinkPacket read = read_uplink(datagram, cipher, buffer).value();
  EXPECT_TRUE(read.is_capturing && !read.is_streaming);
  EXPECT_EQ(read.lead, -3ms);
  EXPECT_EQ(read.alarm_time, RoomTime(1s));
  EXPECT_EQ(read.report->drift_ppm, -100);
  EXPECT_EQ(read.frames[1].stamp, (Stamp{3, 4, 5}));
  EXPECT_EQ(copy_bytes(read.frames[1].payload), payload);
  EXPECT_FALSE(read_downlink(datagram, cipher, buffer));
  expect_tamper_proof(
      datagram, [&](ByteSpan bytes) { return read_uplink(bytes, cipher, buffer).has_value(); });
}

TEST(MediaPackets, ExtremeValuesRoundTripWithinTheStatedOverhead) {
  const std::vector<uint8_t> payload(kMaxPayloadBytes, 7);
  const size_t max_size = kMaxPacketOverheadBytes + kMaxFrameOverheadBytes + 2 * payload.size();
  constexpr uint32_t kMax = UINT32_MAX;
  constexpr Duration kMinDuration = INT32_MIN * 1us;
  const RoomTime time(std::chrono::floor<std::chrono::microseconds>(kMaxWireTime));
  PacketCipher cipher(kSecret);
  DatagramBuffer sent;
  DatagramBuffer received;

  const UplinkPacket uplink{
      .epoch = UINT64_MAX,
      .applied_sequence = kMax,
      .settled_sequence = kMax,
      .first_unsaved_serial = kMax,
      .lead = kMinDuration,
      .alarm_time = time,
      .report = ClientReport{kMinDuration, kMinDuration, INT32_MIN, kMax},
      .path_token = 1,
      .mix_byte_limit = UINT16_MAX,
      .announcements = payload,
      .frame_count = 1,
      .frames = {{{false, kMax / 2, kMax, {kMax, kMax, kMax}, payload, true}}}};
  const ByteSpan uplink_bytes = write_uplink({}, uplink, cipher, sent);
  EXPECT_LE(uplink_bytes.size(), max_size);
  const UplinkPacket read = read_uplink(uplink_bytes, cipher, received).value();
  EXPECT_EQ(read.epoch, UINT64_MAX);
  EXPECT_EQ(read.lead, kMinDuration);
  EXPECT_EQ(read.alarm_time, time);
  EXPECT_EQ(read.mix_byte_limit, UINT16_MAX);
  EXPECT_EQ(read.frames[0].serial, kMax / 2);
  EXPECT_TRUE(read.frames[0].is_reduced);

  DownlinkPacket downlink{
      .epoch = UINT64_MAX,
      .sequence = kMax,
      .acknowledged_counter = kMax,
      .hold_time = kMinDuration,
      .room_time = time,
      .save_progress = {kMax, kMax / 2, UINT64_MAX, kMax / 2, 64, kMax + (kSaveWindowFrames - 1)},
      .path_token = 1,
      .announcements = payload,
      .mix_count = 1};
  downlink.mixes[0] = {true, kMax,         {kMax, kMax, kMax}, UINT16_MAX,   1,
                       2,    kMinDuration, kMinDuration,       kMinDuration, payload};
  const ByteSpan downlink_bytes = write_downlink({}, downlink, cipher, sent);
  EXPECT_LE(downlink_bytes.size(), max_size);
  const SaveProgress progress = read_downlink(downlink_bytes, cipher, received)->save_progress;
  EXPECT_EQ(progress.refused_serial, kMax + (kSaveWindowFrames - 1));
  EXPECT_EQ(progress.accepted_end, kMax / 2);
  EXPECT_EQ(progress.accepted_mask, UINT64_MAX);
}

TEST(CompactReader, RejectsAVarintThatOverflowsOrIsTruncated) {
  for (const std::vector<uint8_t>& bytes :
       {std::vector<uint8_t>{0xFF, 0xFF, 0x04}, {0x80, 0x80, 0x80, 0x00}, {0x80}}) {
    CompactReader reader(bytes);
    uint16_t value = 0;
    reader.transfer_varint(value);
    EXPECT_FALSE(reader.is_valid());
  }
}

TEST(MediaPackets, AnnouncementsCanFillADatagram) {
  const std::vector<uint8_t> announcements(kMaxDatagramBytes - kMaxPacketOverheadBytes, 7);
  const UplinkPacket uplink{.alarm_time = RoomTime(),
                            .report = ClientReport(),
                            .path_token = 1,
                            .mix_byte_limit = 1,
                            .announcements = announcements};
  const DownlinkPacket downlink{.path_token = 1, .announcements = announcements};
  PacketCipher cipher(kSecret);
  DatagramBuffer sent;
  DatagramBuffer received;
  EXPECT_EQ(
      copy_bytes(
          read_uplink(write_uplink({}, uplink, cipher, sent), cipher, received)->announcements),
      announcements);
  EXPECT_EQ(copy_bytes(read_downlink(write_downlink({}, downlink, cipher, sent), cipher, received)
                           ->announcements),
            announcements);
}

TEST(ReplayWindow, AcceptsEachCounterOnce) {
  ReplayWindow window;
  EXPECT_FALSE(window.accept_counter(0));
  for (const uint32_t counter : {1, 3, 2, 100, 37}) {
    EXPECT_TRUE(window.accept_counter(counter)) << counter;
    EXPECT_FALSE(window.accept_counter(counter)) << counter;
  }
  EXPECT_FALSE(window.accept_counter(36));
}

TEST(AnnouncementLog, ServesWholeSignedEventsFromItsTail) {
  AnnouncementLog log;
  pb::RoomEvent event;
  for (uint32_t sequence = 1; sequence <= 100; ++sequence) {
    event.set_sequence(sequence);
    log.append(sequence, write_announcement(kSecret, 5, event));
  }
  EXPECT_TRUE(log.get_after(100, 1000).empty());
  EXPECT_TRUE(log.get_after(99 - kRecentEventCount, 1000).empty());

  ByteSpan bytes = log.get_after(100 - kRecentEventCount, 39);
  const ByteSpan announcement = read_announcement(bytes, event);
  EXPECT_EQ(event.sequence(), 101 - kRecentEventCount);
  EXPECT_TRUE(bytes.empty());
  EXPECT_TRUE(verify_announcement(kSecret, 5, announcement));
  EXPECT_FALSE(verify_announcement(kSecret, 6, announcement));
  EXPECT_FALSE(verify_announcement(kOtherSecret, 5, announcement));
}

TEST(Announcements, ExtendATimelineOnlyIfSignedAndConsecutive) {
  std::vector<uint8_t> bytes;
  for (uint32_t sequence = 2; sequence <= 5; ++sequence) {
    pb::RoomEvent event;
    event.set_sequence(sequence);
    event.mutable_command()->set_id(sequence);
    if (sequence != 4) {
      event.mutable_segment()->set_sequence(sequence);
      event.mutable_segment()->set_start_tick(sequence * 100);
    }
    std::ranges::copy(write_announcement(sequence == 5 ? kOtherSecret : kSecret, 5, event),
                      std::back_inserter(bytes));
  }
  const std::array<Key, 1> secrets{kSecret};
  Timeline timeline;
  EXPECT_EQ(extend_timeline(timeline, 0, secrets, 5, bytes), 0);
  EXPECT_EQ(extend_timeline(timeline, 2, secrets, 5, bytes), 4);
  EXPECT_EQ(timeline.get_stamp(250), Stamp());
  EXPECT_EQ(timeline.get_stamp(550), (Stamp{3, 250}));
}

TEST(Announcements, ExtendATimelineWhateverTheWireTypesOfOtherFields) {
  pb::RoomEvent event;
  event.set_sequence(2);
  event.mutable_segment()->set_sequence(2);
  event.mutable_segment()->set_start_tick(200);
  event.set_tick(170);
  event.set_is_from_member(true);
  event.set_unsettled_participant_mask(UINT64_MAX);
  const std::array<Key, 1> secrets{kSecret};
  Timeline timeline;
  EXPECT_EQ(extend_timeline(timeline, 1, secrets, 5, write_announcement(kSecret, 5, event)), 2);
  EXPECT_EQ(timeline.get_stamp(250), (Stamp{2, 50}));
}

TEST(MuteAnnouncementTest, AClientOfRevisionZeroReadsATickOneSecondBeforeTheFirstRefusedFrame) {
  for (const Tick tick : {3U, 1000U}) {
    pb::RoomEvent mute;
    mute.set_tick(tick);
    mute.mutable_command()->set_kind(pb::COMMAND_SET_MUTED);
    mute.mutable_command()->set_flag(true);
    const std::vector<uint8_t> announcement = write_announcement({}, 5, mute);
    pb::RoomEvent event;
    ASSERT_TRUE(
        event.ParseFromArray(&announcement[18], static_cast<int>(announcement.size() - 18)));
    EXPECT_EQ(event.tick() + 50, tick + 15);
    ByteSpan bytes = announcement;
    ASSERT_FALSE(read_announcement(bytes, event).empty());
    EXPECT_EQ(event.tick(), tick);
  }
}

}  // namespace
}  // namespace cuckoo::protocol
