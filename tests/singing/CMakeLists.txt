cuckoo_add_module(singing DEPENDS cuckoo_audio_file cuckoo_emulation cuckoo_emulation_link
                                  cuckoo_mixer_fixture GTest::gtest
                  TEST_DEPENDS cuckoo_random_faults)
target_link_options(singing_test PRIVATE LINKER:--wrap=pthread_mutex_lock)
