pkg_check_modules(flac REQUIRED IMPORTED_TARGET flac)
cuckoo_add_module(audio_file DEPENDS cuckoo_platform_server PkgConfig::sndfile
                  TEST_DEPENDS cuckoo_audio PkgConfig::flac)
add_dependencies(cuckoo_audio_file cuckoo-decode)
