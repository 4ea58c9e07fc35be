cuckoo_add_module(checker DEPENDS cuckoo_history cuckoo_audio
                          TEST_DEPENDS cuckoo_simulated_testbed)
