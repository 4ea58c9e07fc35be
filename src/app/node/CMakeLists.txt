cuckoo_add_module(node DEPENDS cuckoo_browser_relay cuckoo_config cuckoo_coordinator cuckoo_etcd
                               cuckoo_mixer cuckoo_platform_server cuckoo_store_disk
                               cuckoo_store_replica)
