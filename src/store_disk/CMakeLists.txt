cuckoo_add_module(store_disk DEPENDS cuckoo_runtime cuckoo_store_node PkgConfig::rocksdb Threads::Threads)
