cuckoo_add_module(report DEPENDS cuckoo_checker nlohmann_json::nlohmann_json
                         TEST_DEPENDS cuckoo_simulated_testbed)
