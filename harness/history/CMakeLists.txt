cuckoo_add_module(history DEPENDS cuckoo_markers cuckoo_protocol cuckoo_platform
                                  nlohmann_json::nlohmann_json)
