file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(cuckoo ${sources})
target_compile_definitions(cuckoo PRIVATE CUCKOO_VERSION="${PROJECT_VERSION}")
target_link_libraries(cuckoo PRIVATE
  CLI11::CLI11
  PkgConfig::portaudio-2.0
  cuckoo_api_client
  cuckoo_block_cache
  cuckoo_capi
  cuckoo_echo
  cuckoo_config
  cuckoo_export
  cuckoo_local_cluster
  cuckoo_node
  cuckoo_audio_file
  cuckoo_emulation
  cuckoo_emulation_link
  cuckoo_platform
  cuckoo_spool_directory
  nlohmann_json::nlohmann_json
  PkgConfig::libqrencode)
