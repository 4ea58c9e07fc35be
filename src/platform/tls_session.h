#pragma once

#include <openssl/ssl.h>

#include <optional>
#include <span>

#include "platform/tls.h"

namespace cuckoo::platform {

/// Replaces OpenSSL's protection of the records that a session sends after its handshake.
class RecordWriter {
 public:
  virtual ~RecordWriter() = default;
  /// Returns the records for the concatenation of `parts`. They lie in `buffer`, which only grows.
  virtual std::string_view encrypt_parts(std::span<const std::string_view> parts,
                                         std::string& buffer) = 0;
};

/// The same for the records that it receives.
class RecordReader {
 public:
  virtual ~RecordReader() = default;
  /// Consumes `input` up to the end of a record, and returns the size of that record's plaintext,
  /// or 0 if it is incomplete. Writes at most TlsSession::kMaxRecordBytes + 1 bytes.
  virtual Result<size_t> decrypt_record(std::string_view& input, char* plaintext) = 0;
};

/// The TLS state of one connection. It does no I/O: the caller moves the encrypted bytes.
class TlsSession {
 public:
  static constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;

  /// `server_name` is empty on the accepting side.
  TlsSession(TlsContext context, const std::string& server_name);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  static TlsSession& get_owner(const SSL* session);
  /// Call both or neither, during the handshake. OpenSSL then handles no later record.
  void set_record_writer(std::unique_ptr<RecordWriter> writer) { writer_ = std::move(writer); }
  void set_record_reader(std::unique_ptr<RecordReader> reader) { reader_ = std::move(reader); }

  /// Requires !has_input(). `bytes` must stay valid until they are consumed.
  void set_input(std::string_view bytes) { input_ = bytes; }
  [[nodiscard]] bool has_input() const { return !input_.empty(); }
  /// Returns the bytes that are to be sent to the peer.
  std::string extract_output() { return std::exchange(output_, {}); }

  /// Returns false while it needs more input.
  Result<bool> continue_handshake();
  Status encrypt_bytes(std::string_view plaintext);
  /// Null unless one was set. Otherwise it replaces encrypt_bytes().
  [[nodiscard]] RecordWriter* get_record_writer() const { return writer_.get(); }
  /// Consumes the input, and returns the size of the plaintext. `plaintext` needs kMaxRecordBytes
  /// more than the input, and may contain the input after that many bytes.
  size_t decrypt_input(std::span<char> plaintext);
  /// Set once the peer has closed the session, or has sent invalid input.
  [[nodiscard]] const std::optional<Status>& get_end_status() const { return end_status_; }

 private:
  static const BIO_METHOD* get_bio_method();

  TlsContext context_;
  std::string_view input_;
  std::string output_;
  std::optional<Status> end_status_;
  std::unique_ptr<RecordWriter> writer_;
  std::unique_ptr<RecordReader> reader_;
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
};

}  // namespace cuckoo::platform
