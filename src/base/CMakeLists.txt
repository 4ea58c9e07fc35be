cuckoo_add_module(base DEPENDS fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json OpenSSL::Crypto)
