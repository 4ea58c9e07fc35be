# The client's dependencies for WebAssembly, under the target names of the native build.
# scripts/wasm-toolchain.sh fills CUCKOO_WASM_SYSROOT.
include_directories(SYSTEM ${CUCKOO_WASM_SYSROOT}/include ${CUCKOO_WASM_SYSROOT}/include/opus)
add_compile_definitions(FMT_HEADER_ONLY SPDLOG_FMT_EXTERNAL XXH_INLINE_ALL)
# Without -fwasm-exceptions the build succeeds too, but no catch clause ever runs.
# -Oz and -flto save a tenth of the download.
add_compile_options(-sSHARED_MEMORY -fwasm-exceptions -Oz -flto)
add_link_options(-sSHARED_MEMORY -fwasm-exceptions)
set(CMAKE_POSITION_INDEPENDENT_CODE OFF)
add_compile_options(-Wno-unused-command-line-argument)

# These are header-only, except OpenSSL, of which the client core calls nothing.
foreach(target Boost::headers fmt::fmt nlohmann_json::nlohmann_json OpenSSL::Crypto
               PkgConfig::xxhash spdlog::spdlog)
  add_library(${target} INTERFACE IMPORTED)
endforeach()
foreach(target PkgConfig::nettle PkgConfig::opus protobuf::libprotobuf)
  string(REGEX REPLACE ".*::(lib)?" "" name ${target})
  add_library(${target} STATIC IMPORTED)
  set_target_properties(${target} PROPERTIES IMPORTED_LOCATION ${CUCKOO_WASM_SYSROOT}/lib/lib${name}.a)
endforeach()
add_executable(protobuf::protoc IMPORTED)
set_target_properties(protobuf::protoc PROPERTIES IMPORTED_LOCATION /usr/bin/protoc)
