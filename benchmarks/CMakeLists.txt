foreach(target mix_quality_benchmark mix_speed_benchmark)
  add_executable(${target} ${target}.cpp)
  target_link_libraries(${target} PRIVATE CLI11::CLI11 cuckoo_audio_file cuckoo_mixer_engine)
endforeach()
add_test(NAME mixing.Slow.quality
         COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/mix_quality_test.py
                 $<TARGET_FILE:mix_quality_benchmark>)
add_subdirectory(api)

add_executable(store_disk_benchmark store_disk_benchmark.cpp)
target_link_libraries(store_disk_benchmark PRIVATE cuckoo_store_disk cuckoo_platform)
foreach(target store_benchmark store_history_benchmark)
  add_executable(${target} ${target}.cpp)
  target_link_libraries(${target} PRIVATE cuckoo_store_process)
endforeach()

add_executable(udp_io_benchmark udp_io_benchmark.cpp)
target_link_libraries(udp_io_benchmark PRIVATE CLI11::CLI11 cuckoo_platform_server)

add_executable(event_feed_benchmark event_feed_benchmark.cpp)
target_link_libraries(event_feed_benchmark PRIVATE CLI11::CLI11 cuckoo_coordinator cuckoo_real_etcd)

add_executable(browser_relay_benchmark browser_relay_benchmark.cpp)
target_link_libraries(browser_relay_benchmark PRIVATE cuckoo_browser_relay)
add_dependencies(browser_relay_benchmark cuckoo)
