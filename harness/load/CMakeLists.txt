cuckoo_add_module(load DEPENDS cuckoo_api_client cuckoo_emulation cuckoo_history cuckoo_workload
                               nlohmann_json::nlohmann_json
                  TEST_DEPENDS cuckoo_simulator)
