pkg_check_modules(flac REQUIRED IMPORTED_TARGET flac)
pkg_check_modules(libebur128 REQUIRED IMPORTED_TARGET libebur128)
pkg_check_modules(libavcodec REQUIRED libavcodec)
cuckoo_add_module(renditions DEPENDS cuckoo_export PkgConfig::flac PkgConfig::libebur128
                                     ${CMAKE_DL_LIBS})
# libavcodec is loaded at run time; see libavcodec.cpp.
target_include_directories(cuckoo_renditions SYSTEM PRIVATE ${libavcodec_INCLUDE_DIRS})
# GCC 12 vectorizes the sample loops only at -O3.
target_compile_options(cuckoo_renditions PRIVATE $<$<CXX_COMPILER_ID:GNU>:-O3>)
