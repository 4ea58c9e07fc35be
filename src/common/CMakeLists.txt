cuckoo_add_module(common DEPENDS fmt::fmt OpenSSL::Crypto)
