cuckoo_add_module(block_cache)
if(CUCKOO_SANITIZERS)
  target_compile_definitions(cuckoo_block_cache PUBLIC CUCKOO_HAS_SANITIZER)
endif()
