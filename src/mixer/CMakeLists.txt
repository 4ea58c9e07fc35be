cuckoo_add_module(mixer
  DEPENDS cuckoo_mix_thread cuckoo_metadata cuckoo_store)
