cuckoo_add_module(store_disk DEPENDS cuckoo_platform cuckoo_store_replica PkgConfig::rocksdb Threads::Threads)
