foreach(package libavformat libavcodec libavutil libswresample)
  pkg_check_modules(${package} REQUIRED IMPORTED_TARGET ${package})
endforeach()
add_executable(cuckoo-decode file_decoder.cpp main.cpp mono_writer.cpp truncation.cpp)
target_link_libraries(cuckoo-decode PRIVATE cuckoo_base PkgConfig::libavformat PkgConfig::libavcodec
                                            PkgConfig::libavutil PkgConfig::libswresample
                                            PkgConfig::ogg)
if(CUCKOO_SANITIZERS)
  target_compile_definitions(cuckoo-decode PRIVATE CUCKOO_HAS_SHADOW_MEMORY)
endif()
install(TARGETS cuckoo-decode)
