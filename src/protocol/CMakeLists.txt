cuckoo_add_module(protocol DEPENDS cuckoo_base protobuf::libprotobuf PkgConfig::nettle
                  PkgConfig::xxhash)
