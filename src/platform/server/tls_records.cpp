#include "platform/server/tls_records.h"

#ifdef __x86_64__
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "protocol/cipher_manager.h"

namespace cuckoo::platform {
namespace {

constexpr uint8_t kApplicationData = SSL3_RT_APPLICATION_DATA;
constexpr size_t kTagBytes = 16;
/// The content type and the tag.
constexpr size_t kTrailerBytes = 1 + kTagBytes;

struct RecordHeader {
  uint8_t content_type = kApplicationData;
  boost::endian::big_uint16_t version = TLS1_2_VERSION;
  boost::endian::big_uint16_t body_size;
};
static_assert(sizeof(RecordHeader) == SSL3_RT_HEADER_LENGTH);

/// HKDF-Expand-Label with an empty context. The first `size` bytes are the result.
protocol::Key expand_label(const protocol::Key& secret, const std::string& label, char size) {
  const std::string full_label = "tls13 " + label;
  const std::string info = std::string{0, size, static_cast<char>(full_label.size())} + full_label;
  // The zero byte that compute_hmac() adds is the context's length.
  constexpr std::array<uint8_t, 1> kBlockNumber{1};
  return protocol::compute_hmac(secret, info, {kBlockNumber});
}

/// The keys and the sequence number of one direction.
class RecordCipher {
 public:
  explicit RecordCipher(const protocol::Key& secret)
      : base_nonce_(expand_label(secret, "iv", kNonceBytes)) {
    IMB_AES128_GCM_PRE(&manager, expand_label(secret, "key", 16).data(), &key);
  }
  ~RecordCipher() { OPENSSL_cleanse(&key, sizeof key); }

  /// Prepares `context` for the next record.
  void start_record(const RecordHeader& header) {
    protocol::Key nonce = base_nonce_;
    for (size_t index = 0; index < sizeof sequence_; ++index)
      nonce[kNonceBytes - 1 - index] ^= sequence_ >> (8 * index);
    ++sequence_;
    manager.gcm128_init(&key, &context, nonce.data(), &header.content_type, sizeof header);
  }

  const IMB_MGR& manager = protocol::get_cipher_manager();
  gcm_key_data key{};
  gcm_context_data context{};

 private:
  static constexpr size_t kNonceBytes = 12;

  const protocol::Key base_nonce_;
  uint64_t sequence_ = 0;
};

class GcmRecordWriter final : public RecordWriter {
 public:
  explicit GcmRecordWriter(const protocol::Key& secret) : cipher_(secret) {}

  std::string_view encrypt_parts(std::span<const std::string_view> parts,
                                 std::string& buffer) override {
    size_t remaining_size = 0;
    for (const std::string_view part : parts) remaining_size += part.size();
    const size_t record_count = (remaining_size + kMaxRecordBytes - 1) / kMaxRecordBytes;
    const size_t size = remaining_size + record_count * (sizeof(RecordHeader) + kTrailerBytes);
    if (buffer.size() < size) buffer.resize(size);
    output_ = reinterpret_cast<uint8_t*>(buffer.data());
    // The plaintext that the current record still needs.
    size_t missing_size = 0;
    for (std::string_view part : parts) {
      while (!part.empty()) {
        if (missing_size == 0) {
          missing_size = std::min(remaining_size, kMaxRecordBytes);
          remaining_size -= missing_size;
          start_record(missing_size);
        }
        const ByteSpan bytes = as_byte_span(part.substr(0, missing_size));
        encrypt_bytes(bytes);
        part.remove_prefix(bytes.size());
        missing_size -= bytes.size();
        if (missing_size == 0) finish_record();
      }
    }
    return {buffer.data(), size};
  }

 private:
  static constexpr size_t kMaxRecordBytes = TlsSession::kMaxRecordBytes;

  void start_record(size_t plaintext_size) {
    const RecordHeader header{.body_size = plaintext_size + kTrailerBytes};
    std::memcpy(output_, &header, sizeof header);
    output_ += sizeof header;
    cipher_.start_record(header);
  }

  void encrypt_bytes(ByteSpan bytes) {
    cipher_.manager.gcm128_enc_update(&cipher_.key, &cipher_.context, output_, bytes.data(),
                                      bytes.size());
    output_ += bytes.size();
  }

  void finish_record() {
    encrypt_bytes({&kApplicationData, 1});
    cipher_.manager.gcm128_enc_finalize(&cipher_.key, &cipher_.context, output_, kTagBytes);
    output_ += kTagBytes;
  }

  RecordCipher cipher_;
  uint8_t* output_ = nullptr;
};

class GcmRecordReader final : public RecordReader {
 public:
  explicit GcmRecordReader(const protocol::Key& secret) : cipher_(secret) {}

  Result<size_t> decrypt_record(std::string_view& input, char* plaintext) override {
    RecordHeader header;
    if (!fill_record(sizeof header, input)) return 0;
    std::memcpy(&header, record_.data(), sizeof header);
    if (header.content_type != kApplicationData || header.body_size < kTrailerBytes ||
        header.body_size > TlsSession::kMaxRecordBytes + kTrailerBytes)
      return Error{ErrorCode::kUnknownOutcome, "malformed TLS record header"};
    if (!fill_record(sizeof header + header.body_size, input)) return 0;

    const ByteSpan body = as_byte_span(record_).subspan(sizeof header);
    const size_t size = body.size() - kTagBytes;
    std::array<uint8_t, kTagBytes> tag{};
    cipher_.start_record(header);
    cipher_.manager.gcm128_dec_update(&cipher_.key, &cipher_.context,
                                      reinterpret_cast<uint8_t*>(plaintext), body.data(), size);
    cipher_.manager.gcm128_dec_finalize(&cipher_.key, &cipher_.context, tag.data(), tag.size());
    if (!protocol::is_equal_in_constant_time(tag, body.subspan(size)))
      return Error{ErrorCode::kUnknownOutcome, "a TLS record has a wrong tag"};
    record_.clear();
    // Padding follows the content type.
    const size_t type_index = std::string_view(plaintext, size).find_last_not_of('\0');
    if (type_index == std::string_view::npos || plaintext[type_index] != kApplicationData)
      return Error{ErrorCode::kUnknownOutcome, "a TLS record is not application data"};
    return type_index;
  }

 private:
  /// Moves bytes from `input` to `record_`, and returns whether that has reached `size`.
  bool fill_record(size_t size, std::string_view& input) {
    const std::string_view part = input.substr(0, size - std::min(size, record_.size()));
    record_ += part;
    input.remove_prefix(part.size());
    return record_.size() >= size;
  }

  RecordCipher cipher_;
  /// A copy, because a record can span reads, and its plaintext can overlap the input.
  std::string record_;
};

}  // namespace

std::unique_ptr<RecordWriter> create_record_writer(const protocol::Key& traffic_secret) {
  return std::make_unique<GcmRecordWriter>(traffic_secret);
}

std::unique_ptr<RecordReader> create_record_reader(const protocol::Key& traffic_secret) {
  return std::make_unique<GcmRecordReader>(traffic_secret);
}

}  // namespace cuckoo::platform
#endif
