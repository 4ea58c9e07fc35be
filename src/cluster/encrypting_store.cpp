#include "cluster/encrypting_store.h"

#include <algorithm>

#include "base/log.h"
#include "base/text.h"
#include "cluster/keys.h"
#include "protocol/packet_cipher.h"

// An encrypted value is kEnvelopeMagic, a random salt, and the AES-128-GCM ciphertext and tag. Each
// value has its own cipher key, derived from the secret, the salt and the etcd key.

namespace cuckoo::cluster {
namespace {

using protocol::PacketCipher;

/// A tag with protobuf's undefined wire type 7, and the format's version.
constexpr std::string_view kEnvelopeMagic = "\x07\x01";
constexpr size_t kSaltBytes = 16;
constexpr size_t kEnvelopeHeaderBytes = kEnvelopeMagic.size() + kSaltBytes;

/// Stands for kKeyPrefix in the derivation, so that a value stays readable when an upgrade moves
/// it.
constexpr std::string_view kDerivationKeyPrefix = "/cuckoo/v1/";

PacketCipher derive_value_cipher(const protocol::Key& secret, std::string key, ByteSpan envelope) {
  if (key.starts_with(kKeyPrefix)) key.replace(0, kKeyPrefix.size(), kDerivationKeyPrefix);
  return PacketCipher(protocol::compute_hmac(
      secret, "cuckoo etcd value 1", {envelope.first(kEnvelopeHeaderBytes), as_byte_span(key)}));
}

Error make_decryption_error(const std::string& key) {
  return {ErrorCode::kUnavailable,
          "no secret in cluster_secret_file decrypts the etcd key " + quote_text(key)};
}

/// The event feed keeps track of the keys that it cannot read, and goes on after them.
bool tolerates_unreadable_value(const std::string& key) { return key.starts_with(kEventPrefix); }

}  // namespace

bool EncryptingStore::is_protected(const std::string& key) const {
  return std::ranges::any_of(prefixes_,
                             [&](const std::string& prefix) { return key.starts_with(prefix); });
}

Future<Result<Revision>> EncryptingStore::commit(Transaction transaction) {
  for (Transaction::Put& put : transaction.puts) {
    if (put.value.empty() || !is_protected(put.key)) continue;
    std::vector<uint8_t> envelope(kEnvelopeHeaderBytes + put.value.size() +
                                  PacketCipher::kTagBytes);
    const std::array<uint64_t, kSaltBytes / sizeof(uint64_t)> salt{random_(), random_()};
    auto end = std::ranges::copy(as_byte_span(kEnvelopeMagic), envelope.begin()).out;
    end = std::ranges::copy(get_object_bytes(salt), end).out;
    std::ranges::copy(as_byte_span(put.value), end);
    derive_value_cipher(secrets_.front(), put.key, envelope)
        .encrypt(std::span(envelope).subspan(kEnvelopeHeaderBytes), 0, put.value.size());
    put.value = as_string_view(envelope);
  }
  return store_.commit(std::move(transaction));
}

bool EncryptingStore::decrypt_entry(KeyValue& entry) const {
  if (!entry.value.starts_with(kEnvelopeMagic) || !is_protected(entry.key)) return true;
  const ByteSpan envelope = as_byte_span(entry.value);
  if (envelope.size() < kEnvelopeHeaderBytes) return false;
  std::vector<uint8_t> buffer(envelope.size());
  for (const protocol::Key& secret : secrets_) {
    const auto value = derive_value_cipher(secret, entry.key, envelope)
                           .decrypt(envelope.subspan(kEnvelopeHeaderBytes), 0, buffer);
    if (!value) continue;
    entry.value = as_string_view(*value);
    entry.has_old_secret = &secret != &secrets_.front();
    return true;
  }
  return false;
}

Future<Result<KeyValue>> EncryptingStore::get(std::string key) {
  Result<KeyValue> entry = co_await store_.get(key);
  if (!entry || decrypt_entry(*entry)) co_return std::move(entry);
  co_return make_decryption_error(key);
}

Future<Result<RangePage>> EncryptingStore::get_range(RangeRequest request) {
  Result<RangePage> page = co_await store_.get_range(request);
  if (!page) co_return page.error();
  for (KeyValue& entry : page->entries) {
    if (decrypt_entry(entry) || tolerates_unreadable_value(entry.key)) continue;
    const Error error = make_decryption_error(entry.key);
    log_error("{}", error.message);
    co_return error;
  }
  co_return std::move(page);
}

Future<Error> EncryptingStore::watch(std::string prefix, Revision after_revision,
                                     WatchHandler handler) {
  const Promise<Error> end;
  const auto decrypt_events = [this, end, handler = std::move(handler),
                               has_failed =
                                   std::make_shared<bool>()](std::vector<WatchEvent> events) {
    if (*has_failed) return;
    for (WatchEvent& event : events) {
      *has_failed = !decrypt_entry(event.entry) && !tolerates_unreadable_value(event.entry.key);
      // With kNotFound the reader lists the keys. A replay would leave one more idle watch each
      // time.
      if (*has_failed)
        return end.resolve(
            Error{ErrorCode::kNotFound, make_decryption_error(event.entry.key).message});
    }
    handler(events);
  };
  store_.watch(std::move(prefix), after_revision, decrypt_events).then([end](Error error) {
    end.resolve(std::move(error));
  });
  return end.get_future();
}

}  // namespace cuckoo::cluster
