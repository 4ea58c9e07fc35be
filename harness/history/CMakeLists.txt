cuckoo_add_module(history DEPENDS cuckoo_markers cuckoo_protocol nlohmann_json::nlohmann_json
                                  Threads::Threads)
