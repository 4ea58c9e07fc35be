#pragma once

#include <gnutls/gnutls.h>

#include <memory>
#include <span>
#include <vector>

#include "base/time.h"
#include "protocol/crypto.h"

// A browser accepts a self-signed WebTransport certificate by its hash, if it is valid for at most
// 14 days. Each period's certificate is a pure function of the cluster's secret, so a coordinator
// knows the hashes of what mixers present without asking them. See journal/browser-transport.md.

namespace cuckoo::platform {

inline constexpr Duration kCertificatePeriod = 4 * 24h;

struct RotatingCertificate {
  /// Valid from the start of the previous period to the end of the next.
  std::string der;
  std::shared_ptr<gnutls_certificate_credentials_st> credentials;
};

inline int64_t get_certificate_period(WallTime time) {
  return time.time_since_epoch() / kCertificatePeriod;
}

protocol::Key create_random_key();

/// A relay process gets only this, from which no other key of the cluster follows.
protocol::Key derive_certificate_seed(const protocol::Key& cluster_secret);

RotatingCertificate derive_certificate(const protocol::Key& seed, int64_t period);

/// Returns the SHA-256 hashes of the certificates of `period` and its two neighbors.
std::vector<protocol::Key> list_certificate_hashes(std::span<const protocol::Key> cluster_secrets,
                                                   int64_t period);

}  // namespace cuckoo::platform
