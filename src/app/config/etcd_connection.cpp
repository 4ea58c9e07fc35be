#include "app/config/etcd_connection.h"

#include "app/config/addresses.h"
#include "app/config/secret_file.h"
#include "base/http/http.h"

namespace cuckoo::config {

Result<platform::TlsContext> create_etcd_tls_context(const NodeConfig& config) {
  const auto make_error = std::bind_front(make_setting_error, "etcd_endpoints");
  if (config.etcd_endpoints.empty()) return make_error("must list at least one URL");
  for (const std::string& endpoint : config.etcd_endpoints) {
    const Result<http::Origin> origin = http::parse_origin(endpoint);
    if (!origin) return make_error(origin.error().message);
    if (!is_loopback_host(origin->address) &&
        (!origin->uses_tls || config.etcd_cert_file.empty())) {
      return make_error(endpoint + " is not on loopback, so it needs https and etcd_cert_file");
    }
  }
  const Status status = check_file_is_private("etcd_key_file", config.etcd_key_file);
  if (!status) return status.error();
  Result<platform::TlsContext> tls = platform::create_client_tls_context(
      {config.etcd_ca_file, config.etcd_cert_file, config.etcd_key_file});
  if (tls) return tls;
  return Error{tls.error().code,
               "etcd_ca_file, etcd_cert_file or etcd_key_file: " + tls.error().message};
}

}  // namespace cuckoo::config
