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

}  // namespace cuckoo::local_cluster
