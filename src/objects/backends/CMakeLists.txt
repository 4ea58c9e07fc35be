pkg_check_modules(libcurl REQUIRED IMPORTED_TARGET GLOBAL libcurl)
pkg_check_modules(pugixml REQUIRED IMPORTED_TARGET GLOBAL pugixml)
cuckoo_add_module(object_backends
  DEPENDS cuckoo_objects cuckoo_platform cuckoo_protocol PkgConfig::libcurl PkgConfig::pugixml
  TEST_DEPENDS cuckoo_platform_server cuckoo_simulator)
