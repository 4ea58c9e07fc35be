cuckoo_add_module(coordinator
  DEPENDS cuckoo_api cuckoo_export cuckoo_metadata cuckoo_store cuckoo_web
  TEST_DEPENDS cuckoo_api_client cuckoo_simulator)
