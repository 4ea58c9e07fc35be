cuckoo_add_module(config DEPENDS cuckoo_runtime PkgConfig::tomlplusplus)
