#pragma once

#include <vector>

#include "platform/tls.h"

namespace cuckoo::local_cluster {

/// The files of a credentials directory.
struct CredentialFiles {
  explicit CredentialFiles(const std::filesystem::path& directory);

  std::filesystem::path cluster_secret;
  std::filesystem::path api_key;
  std::filesystem::path metrics_token;
  /// Serves etcd's client and peer ports, and authenticates members to each other.
  platform::TlsFiles etcd_member;
  /// Authenticates nodes to etcd.
  platform::TlsFiles etcd_client;
};

/// Creates `directory`, which must be absent or empty, with new secrets and with certificates for
/// etcd members on `etcd_hosts` (names or IP addresses) and on loopback. All files appear at once.
Status generate_credentials(const std::filesystem::path& directory,
                            const std::vector<std::string>& etcd_hosts);

/// Returns a server certificate for `ip`, and its authority. It is created in `directory` unless
/// that has one that is valid for another month. The authority's key is discarded, so a device that
/// trusts it trusts no other certificate.
Result<platform::TlsFiles> provide_server_certificate(const std::filesystem::path& directory,
                                                      const std::string& ip);

}  // namespace cuckoo::local_cluster
