cuckoo_add_module(markers DEPENDS cuckoo_base cuckoo_audio
  TEST_DEPENDS cuckoo_mixer_engine PkgConfig::samplerate)
