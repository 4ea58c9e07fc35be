cuckoo_add_module(api DEPENDS cuckoo_http cuckoo_protocol nlohmann_json::nlohmann_json)
