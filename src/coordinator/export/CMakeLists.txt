pkg_check_modules(flac REQUIRED IMPORTED_TARGET flac)
cuckoo_add_module(export DEPENDS cuckoo_audio cuckoo_audio_file cuckoo_celt cuckoo_api cuckoo_platform
                                 PkgConfig::flac PkgConfig::ogg PkgConfig::sndfile)
# GCC 12 vectorizes the sample loops only at -O3.
target_compile_options(cuckoo_export PRIVATE $<$<CXX_COMPILER_ID:GNU>:-O3>)
