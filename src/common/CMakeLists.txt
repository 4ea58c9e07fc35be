cuckoo_add_module(common DEPENDS fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json OpenSSL::Crypto)
