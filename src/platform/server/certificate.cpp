#include "platform/server/certificate.h"

#include <openssl/x509v3.h>

#include "base/bytes.h"
#include "base/check.h"
#include "base/random.h"

namespace cuckoo::platform {

Identity create_identity(const std::string& name, const Identity* issuer,
                         std::map<int, std::string> extensions, int validity_days) {
  Identity identity;
  X509* certificate = identity.certificate.get();
  if (issuer != nullptr) extensions[NID_authority_key_identifier] = "keyid";
  if (issuer == nullptr) issuer = &identity;
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), SecureRandom()());
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             as_byte_span(name).data(), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509_set_pubkey(certificate, identity.key.get());
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const std::shared_ptr<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()), X509_EXTENSION_free);
    CUCKOO_CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  CUCKOO_CHECK(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0);
  return identity;
}

}  // namespace cuckoo::platform
