# A sanitizer needs its own operator new.
if(NOT CUCKOO_SANITIZERS)
  cuckoo_add_module(block_cache)
endif()
