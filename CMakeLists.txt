cmake_minimum_required(VERSION 3.25)
project(cuckoo VERSION 0.3.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -fno-semantic-interposition)
# GCC 12 reports -Wrestrict falsely for std::string concatenation (GCC bug 105329).
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
# Clang 19 reports a deprecated call inside std::stable_sort of libstdc++ 12.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)

set(CUCKOO_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined")
if(CUCKOO_SANITIZERS)
  add_compile_options(-fsanitize=${CUCKOO_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${CUCKOO_SANITIZERS})
endif()
if(CUCKOO_SANITIZERS MATCHES address)
  # Edge counters are cheap enough for tests and fuzzers to share one build. The fuzz preset adds
  # comparison tracing.
  add_compile_options(-fsanitize-coverage=inline-8bit-counters,pc-table)
endif()

option(CUCKOO_CLIENT_ONLY "Build only libcuckoo and its example, without server dependencies")

enable_testing()
if(EMSCRIPTEN)
  include(cmake/wasm_dependencies.cmake)
else()
  include(cmake/dependencies.cmake)
endif()
include(cmake/module.cmake)

file(GLOB module_lists CONFIGURE_DEPENDS
     src/*/CMakeLists.txt src/*/*/CMakeLists.txt harness/*/CMakeLists.txt tests/*/CMakeLists.txt
     */CMakeLists.txt)
if(CUCKOO_CLIENT_ONLY)
  list(FILTER module_lists INCLUDE REGEX
       "/(examples|src/(audio|audio/song_clock|(base|client|protocol)(/[a-z_]+)?|platform))/CMakeLists.txt$")
endif()
if(EMSCRIPTEN)
  list(FILTER module_lists EXCLUDE REGEX "/(examples|platform|capi|spool_directory)/CMakeLists.txt$")
endif()
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

if(NOT CUCKOO_CLIENT_ONLY)
  include(cmake/packaging.cmake)
endif()
