foreach(package flac libavformat libavcodec libavutil libswresample)
  pkg_check_modules(${package} REQUIRED IMPORTED_TARGET ${package})
endforeach()
add_executable(cuckoo-decode channel_mixer.cpp encoder_delay.cpp file_decoder.cpp flac_decoder.cpp
                             input_file.cpp main.cpp mono_writer.cpp ogg_chain.cpp
                             stereo_downmix.cpp track_timeline.cpp truncation.cpp wav_decoder.cpp)
target_link_libraries(cuckoo-decode PRIVATE cuckoo_base PkgConfig::libavformat PkgConfig::libavcodec
                                            PkgConfig::libavutil PkgConfig::libswresample
                                            PkgConfig::flac PkgConfig::ogg cuckoo_sandbox)
if(CUCKOO_SANITIZERS)
  target_compile_definitions(cuckoo-decode PRIVATE CUCKOO_HAS_SHADOW_MEMORY)
endif()
install(TARGETS cuckoo-decode)
