#include "platform/server/tls_records.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "platform/server/cluster_tls.h"

#ifdef __x86_64__
namespace cuckoo::platform {
namespace {

/// A session with the record layer of tls_records.h, and a peer with that of OpenSSL. The parameter
/// is true if the former is the server.
class TlsRecordsTest : public testing::TestWithParam<bool> {
 protected:
  static TlsContext create_openssl_context() {
    TlsContext context = create_cluster_tls_context({protocol::Key{1}}, 1);
    SSL_CTX_set_keylog_callback(context.get(), nullptr);
    SSL_CTX_set_block_padding(context.get(), 16);
    return context;
  }

  void SetUp() override {
    std::string bytes;
    for (int index = GetParam() ? 0 : 1, complete_count = 0; complete_count < 2; ++index) {
      TlsSession& side = index % 2 == 0 ? peer : session;
      side.set_input(bytes);
      const Result<bool> is_complete = side.continue_handshake();
      ASSERT_TRUE(is_complete);
      ASSERT_FALSE(side.has_input());
      complete_count += *is_complete;
      bytes = side.extract_output();
    }
    ASSERT_EQ(bytes, "");
    ASSERT_NE(session.get_record_writer(), nullptr);
    ASSERT_EQ(peer.get_record_writer(), nullptr);
  }

  std::string draw_bytes(size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random.draw_index(4)); });
    return bytes;
  }

  std::string encrypt_with_peer(std::string_view plaintext) {
    EXPECT_TRUE(peer.encrypt_bytes(plaintext));
    return peer.extract_output();
  }

  /// Reads at most `read_size` bytes at a time, and decrypts them within their buffer.
  static std::string decrypt_records(TlsSession& receiver, std::string_view records,
                                     size_t read_size = SIZE_MAX / 2) {
    std::string plaintext;
    for (size_t offset = 0; offset < records.size() && !receiver.get_end_status();
         offset += read_size) {
      const std::string_view input = records.substr(offset, read_size);
      std::vector<char> buffer(TlsSession::kMaxRecordBytes + input.size());
      input.copy(&buffer[TlsSession::kMaxRecordBytes], input.size());
      receiver.set_input({&buffer[TlsSession::kMaxRecordBytes], input.size()});
      plaintext.append(buffer.data(), receiver.decrypt_input(buffer));
    }
    return plaintext;
  }

  SeededRandom random{1};
  TlsSession session{create_cluster_tls_context({protocol::Key{1}}, 1), GetParam() ? "" : "peer"};
  TlsSession peer{create_openssl_context(), GetParam() ? "session" : ""};
};

TEST_P(TlsRecordsTest, OpenSslReadsPartsOfAnySize) {
  constexpr std::array<size_t, 9> kSizes{0, 1, 15, 17, 255, 1000, 16'383, 16'384, 40'000};
  std::string buffer;
  for (int round = 0; round < 200; ++round) {
    std::vector<std::string> parts(random.draw_index(5));
    std::string expected;
    for (std::string& part : parts)
      expected += part = draw_bytes(kSizes[random.draw_index(kSizes.size())]);
    const std::vector<std::string_view> views(parts.begin(), parts.end());
    const std::string_view records = session.get_record_writer()->encrypt_parts(views, buffer);
    ASSERT_TRUE(decrypt_records(peer, records) == expected) << "round " << round;
  }
}

TEST_P(TlsRecordsTest, ReadsPaddedRecordsOfOpenSslInReadsOfAnySize) {
  for (const size_t read_size : {1, 4, 21, 5000, 16'405, 16'406, 100'000}) {
    for (const size_t size : {1, 100, 16'384, 50'000}) {
      const std::string expected = draw_bytes(size);
      ASSERT_TRUE(decrypt_records(session, encrypt_with_peer(expected), read_size) == expected)
          << size << " bytes in reads of " << read_size;
    }
  }
  EXPECT_FALSE(session.get_end_status());
}

TEST_P(TlsRecordsTest, EndsAtARepeatedRecord) {
  const std::string record = encrypt_with_peer("first");
  EXPECT_EQ(decrypt_records(session, record + record + encrypt_with_peer("second")), "first");
  ASSERT_TRUE(session.get_end_status());
  EXPECT_EQ(session.get_end_status()->error().message, "a TLS record has a wrong tag");
}

INSTANTIATE_TEST_SUITE_P(BothSides, TlsRecordsTest, testing::Bool());

TEST(RecordReaderTest, RefusesARecordWithAnyChangedBit) {
  std::string buffer;
  const std::string record(create_record_writer({2})->encrypt_parts({{"text"}}, buffer));
  std::string plaintext(TlsSession::kMaxRecordBytes + 1, '\0');
  for (size_t bit = 0; bit <= 8 * record.size(); ++bit) {
    // The zeros complete a record whose size has grown. The last round changes only those.
    std::string bytes = record + std::string(TlsSession::kMaxRecordBytes, '\0');
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << bit % 8);
    std::string_view input = bytes;
    const Result<size_t> size = create_record_reader({2})->decrypt_record(input, plaintext.data());
    EXPECT_EQ(static_cast<bool>(size), bit == 8 * record.size()) << "bit " << bit;
  }
}

}  // namespace
}  // namespace cuckoo::platform
#endif
