cuckoo_add_module(workload DEPENDS cuckoo_emulation_link cuckoo_mixer_engine cuckoo_platform cuckoo_session
                                   cuckoo_song_clock PkgConfig::tomlplusplus)
