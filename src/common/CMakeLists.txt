cuckoo_add_module(common DEPENDS fmt::fmt spdlog::spdlog OpenSSL::Crypto)
