cuckoo_add_module(process DEPENDS cuckoo_cpu_probe cuckoo_disk_faults cuckoo_local_cluster cuckoo_workload
                  TEST_DEPENDS cuckoo_tap)

add_executable(cuckoo-fault-node fault_node/main.cpp)
target_link_libraries(cuckoo-fault-node PRIVATE cuckoo_node cuckoo_process)
add_dependencies(process_test cuckoo cuckoo-fault-node)
cuckoo_embed_bpf_object(cuckoo_process steer_queue.bpf.c xdp_network.cpp)
