cuckoo_add_module(audio_file DEPENDS cuckoo_common PkgConfig::sndfile PkgConfig::samplerate
                  TEST_DEPENDS cuckoo_audio)
