cuckoo_add_module(etcd DEPENDS cuckoo_metadata cuckoo_runtime PkgConfig::libnghttp2)
