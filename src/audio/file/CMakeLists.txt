cuckoo_add_module(audio_file DEPENDS cuckoo_base PkgConfig::sndfile PkgConfig::samplerate
                  TEST_DEPENDS cuckoo_audio)
