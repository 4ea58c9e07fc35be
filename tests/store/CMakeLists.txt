cuckoo_add_module(store_cluster DEPENDS cuckoo_simulator cuckoo_simulated_disk GTest::gtest
                  TEST_DEPENDS cuckoo_disk_faults)
