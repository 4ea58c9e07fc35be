cuckoo_add_module(celt DEPENDS cuckoo_base PkgConfig::libhwy TEST_DEPENDS cuckoo_audio)
# The kernels keep vectors in arrays, which targets with sizeless vectors do not allow.
target_compile_definitions(cuckoo_celt PUBLIC
  "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128|HWY_RVV)")
if(NOT CUCKOO_SANITIZERS)
  target_compile_options(cuckoo_celt PRIVATE -O3 -fno-math-errno -fno-trapping-math)
endif()
# Otherwise GCC 12 builds each integer vector constant with three instructions instead of loading it.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_compile_options(cuckoo_celt PRIVATE -mtune-ctrl=^inter_unit_moves_to_vec)
endif()
# Highway compiles each kernel file once per target by including it again.
set_target_properties(cuckoo_celt PROPERTIES UNITY_BUILD OFF)
