cuckoo_add_module(audio_file DEPENDS cuckoo_platform_server PkgConfig::sndfile
                  TEST_DEPENDS cuckoo_audio)
add_dependencies(cuckoo_audio_file cuckoo-decode)
