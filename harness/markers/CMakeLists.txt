cuckoo_add_module(markers DEPENDS cuckoo_common
  TEST_DEPENDS cuckoo_audio cuckoo_mixing PkgConfig::samplerate)
