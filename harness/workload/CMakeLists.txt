cuckoo_add_module(workload DEPENDS cuckoo_link_emulation cuckoo_mixing cuckoo_runtime cuckoo_session
                                   cuckoo_song_clock PkgConfig::tomlplusplus)
