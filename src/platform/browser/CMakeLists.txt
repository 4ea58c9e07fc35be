cuckoo_add_module(browser_relay DEPENDS cuckoo_platform_server cuckoo_protocol PkgConfig::gnutls
                  PkgConfig::libnghttp3 PkgConfig::libngtcp2 PkgConfig::libngtcp2_crypto_gnutls
                  cuckoo_sandbox)
