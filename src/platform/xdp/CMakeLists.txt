cuckoo_add_module(xdp DEPENDS cuckoo_platform PkgConfig::libbpf)
cuckoo_embed_bpf_object(cuckoo_xdp redirect.bpf.c xdp_program.cpp)
