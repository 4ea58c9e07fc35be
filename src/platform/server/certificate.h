#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <map>
#include <memory>
#include <string>

namespace cuckoo::platform {

struct Identity {
  std::shared_ptr<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  std::shared_ptr<X509> certificate{X509_new(), X509_free};
};

/// Self-signed if `issuer` is null. `extensions` maps each NID to OpenSSL's configuration syntax.
Identity create_identity(const std::string& name, const Identity* issuer,
                         std::map<int, std::string> extensions, int validity_days = 3650);

}  // namespace cuckoo::platform
