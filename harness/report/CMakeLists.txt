cuckoo_add_module(report DEPENDS cuckoo_checker nlohmann_json::nlohmann_json)
