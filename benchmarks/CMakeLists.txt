foreach(target mix_quality_benchmark mix_speed_benchmark)
  add_executable(${target} ${target}.cpp)
  target_link_libraries(${target} PRIVATE cuckoo_audio_file cuckoo_mixing)
endforeach()
