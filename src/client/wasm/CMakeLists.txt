# The library also compiles natively, so that the linters see it.
cuckoo_add_module(wasm DEPENDS cuckoo_api_client cuckoo_echo)

if(EMSCRIPTEN)
  # -Oz would not inline the calls for each sample.
  foreach(module audio client echo song_clock)
    target_compile_options(cuckoo_${module} PRIVATE -Os)
  endforeach()
  # Without Emscripten's JavaScript: browser/src/wasm_instance.js provides the imports.
  add_executable(cuckoo)
  target_sources(cuckoo PRIVATE $<TARGET_OBJECTS:cuckoo_wasm>)
  set_target_properties(cuckoo PROPERTIES SUFFIX .wasm LINKER_LANGUAGE CXX)
  target_link_libraries(cuckoo PRIVATE cuckoo_api_client cuckoo_echo)
  target_link_options(cuckoo PRIVATE
    --no-entry --oformat=bare -Wno-experimental -sFILESYSTEM=0 -sSTACK_SIZE=1MB -sIMPORTED_MEMORY
    -sINITIAL_MEMORY=16MB -sALLOW_MEMORY_GROWTH -sMAXIMUM_MEMORY=1GB
    -Wl,--export=__wasm_init_tls,--export=_emscripten_stack_restore)
endif()
