cuckoo_add_module(markers DEPENDS cuckoo_base
  TEST_DEPENDS cuckoo_audio cuckoo_mixer_engine PkgConfig::samplerate)
