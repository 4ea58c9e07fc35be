#include "platform/browser/rotating_certificate.h"

#include <gnutls/abstract.h>
#include <gnutls/x509.h>
#include <openssl/ec.h>
#include <openssl/obj_mac.h>

#include <algorithm>

#include "base/check.h"
#include "base/random.h"

namespace cuckoo::platform {
namespace {

template <typename Object>
std::shared_ptr<Object> create_gnutls_object(int (*initialize)(Object**),
                                             void (*destroy)(Object*)) {
  Object* object = nullptr;
  CUCKOO_CHECK(initialize(&object) == 0);
  return {object, destroy};
}

gnutls_datum_t make_datum(MutableByteSpan bytes) {
  return {bytes.data(), static_cast<unsigned>(bytes.size())};
}

/// Returns the byte 4 and both coordinates. GnuTLS cannot compute a public key.
std::array<uint8_t, 65> compute_public_key(const protocol::Key& scalar) {
  const std::shared_ptr<EC_GROUP> group(EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1),
                                        EC_GROUP_free);
  const std::shared_ptr<EC_POINT> point(EC_POINT_new(group.get()), EC_POINT_free);
  const std::shared_ptr<BIGNUM> number(BN_bin2bn(scalar.data(), scalar.size(), nullptr),
                                       BN_clear_free);
  std::array<uint8_t, 65> bytes{};
  CUCKOO_CHECK(EC_POINT_mul(group.get(), point.get(), number.get(), nullptr, nullptr, nullptr) ==
               1);
  CUCKOO_CHECK(EC_POINT_point2oct(group.get(), point.get(), POINT_CONVERSION_UNCOMPRESSED,
                                  bytes.data(), bytes.size(), nullptr) == bytes.size());
  return bytes;
}

std::shared_ptr<gnutls_x509_privkey_int> derive_private_key(const protocol::Key& seed,
                                                            int64_t period) {
  protocol::Key scalar =
      protocol::compute_hmac(seed, "cuckoo webtransport key 1", {get_object_bytes(period)});
  // Keeps the scalar below the order of P-256.
  scalar.front() &= 0x7f;
  std::array<uint8_t, 65> public_key = compute_public_key(scalar);
  const gnutls_datum_t x = make_datum(std::span(public_key).subspan(1, 32));
  const gnutls_datum_t y = make_datum(std::span(public_key).last(32));
  const gnutls_datum_t k = make_datum(scalar);
  auto key = create_gnutls_object(gnutls_x509_privkey_init, gnutls_x509_privkey_deinit);
  CUCKOO_CHECK(
      gnutls_x509_privkey_import_ecc_raw(key.get(), GNUTLS_ECC_CURVE_SECP256R1, &x, &y, &k) == 0);
  return key;
}

}  // namespace

protocol::Key create_random_key() {
  SecureRandom random;
  protocol::Key key;
  std::ranges::generate(key, std::ref(random));
  return key;
}

protocol::Key derive_certificate_seed(const protocol::Key& cluster_secret) {
  return protocol::compute_hmac(cluster_secret, "cuckoo webtransport seed 1", {});
}

RotatingCertificate derive_certificate(const protocol::Key& seed, int64_t period) {
  constexpr int64_t kPeriodSeconds = kCertificatePeriod / 1s;
  constexpr uint8_t kSerial = 1;
  const auto key = derive_private_key(seed, period);
  const auto owner = create_gnutls_object(gnutls_x509_crt_init, gnutls_x509_crt_deinit);
  gnutls_x509_crt_t certificate = owner.get();
  CUCKOO_CHECK(gnutls_x509_crt_set_version(certificate, 3) == 0 &&
               gnutls_x509_crt_set_serial(certificate, &kSerial, 1) == 0 &&
               gnutls_x509_crt_set_dn(certificate, "CN=Cuckoo Stage mixer", nullptr) == 0 &&
               gnutls_x509_crt_set_key(certificate, key.get()) == 0 &&
               gnutls_x509_crt_set_key_usage(certificate, GNUTLS_KEY_DIGITAL_SIGNATURE) == 0);
  CUCKOO_CHECK(
      gnutls_x509_crt_set_activation_time(certificate, (period - 1) * kPeriodSeconds) == 0 &&
      gnutls_x509_crt_set_expiration_time(certificate, (period + 2) * kPeriodSeconds) == 0);
  // The signature of RFC 6979 is the same on every node.
  CUCKOO_CHECK(gnutls_x509_crt_sign2(certificate, certificate, key.get(), GNUTLS_DIG_SHA256,
                                     GNUTLS_PRIVKEY_FLAG_REPRODUCIBLE) == 0);

  gnutls_datum_t der{};
  CUCKOO_CHECK(gnutls_x509_crt_export2(certificate, GNUTLS_X509_FMT_DER, &der) == 0);
  RotatingCertificate result{std::string(as_string_view({der.data, der.size})),
                             create_gnutls_object(gnutls_certificate_allocate_credentials,
                                                  gnutls_certificate_free_credentials)};
  gnutls_free(der.data);
  CUCKOO_CHECK(
      gnutls_certificate_set_x509_key(result.credentials.get(), &certificate, 1, key.get()) == 0);
  return result;
}

std::vector<protocol::Key> list_certificate_hashes(std::span<const protocol::Key> cluster_secrets,
                                                   int64_t period) {
  std::vector<protocol::Key> hashes;
  for (const protocol::Key& secret : cluster_secrets) {
    for (const int64_t offset : {-1, 0, 1}) {
      const std::string der =
          derive_certificate(derive_certificate_seed(secret), period + offset).der;
      hashes.push_back(protocol::compute_sha256(as_byte_span(der)));
    }
  }
  return hashes;
}

}  // namespace cuckoo::platform
