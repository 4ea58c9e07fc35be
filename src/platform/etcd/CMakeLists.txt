cuckoo_add_module(etcd DEPENDS cuckoo_cluster cuckoo_platform PkgConfig::libnghttp2)
