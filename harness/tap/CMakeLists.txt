cuckoo_add_module(tap DEPENDS cuckoo_cpu_probe cuckoo_xdp PkgConfig::libpcap
                      TEST_DEPENDS cuckoo_checker cuckoo_simulated_testbed)
