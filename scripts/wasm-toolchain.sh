# shellcheck shell=bash
# shellcheck disable=SC2154,SC2164 # common.sh sets job_count and strict mode.
# Sourced by scripts/build-browser. Installs Emscripten, and compiles the client's libraries to
# WebAssembly, once per machine. The libraries are the sources of the installed Debian packages, so
# the generated code of the system's protoc matches.

cache_directory=$cache_root/browser
emscripten_directory=$cache_directory/emscripten-4.0.9
# The binaryen 117 that conda-forge installs with Emscripten rejects Emscripten's own options.
binaryen_directory=$cache_directory/binaryen-121
# Every object in a module with shared memory needs these features.
wasm_features="-matomics -mbulk-memory"
protobuf_flags="-Oz -flto -DNDEBUG"
library_key=$({
  echo "${emscripten_directory##*/} $wasm_features $protobuf_flags"
  dpkg-query --show libopus-dev nettle-dev libprotobuf-dev
} | sha256sum | head -c 12)
wasm_sysroot=$cache_directory/sysroot-$library_key

# build_autoconf_library SOURCE_DIRECTORY MAKE_TARGETS CONFIGURE_OPTION...
build_autoconf_library() (
  cd "$1"
  emconfigure ./configure --host=wasm32-unknown-none --prefix="$wasm_sysroot" \
    --libdir="$wasm_sysroot/lib" --disable-shared CFLAGS="-O2 $wasm_features" "${@:3}"
  # shellcheck disable=SC2086 # Several targets.
  emmake make -j "$job_count" $2
)

build_protobuf() {
  emcmake cmake -S protobuf-*/ -B build-protobuf -G Ninja -DCMAKE_BUILD_TYPE=MinSizeRel \
    -DCMAKE_CXX_FLAGS="$wasm_features" -DCMAKE_CXX_FLAGS_MINSIZEREL="$protobuf_flags" \
    -Dprotobuf_BUILD_TESTS=OFF -Dprotobuf_BUILD_PROTOC_BINARIES=OFF -Dprotobuf_WITH_ZLIB=OFF
  ninja -C build-protobuf -j "$job_count" libprotobuf
  cp build-protobuf/libprotobuf.a "$wasm_sysroot/lib"
}

build_wasm_libraries() (
  [[ ! -e $wasm_sysroot/.complete ]] || return 0
  print_step "Compiling opus, nettle and protobuf into $wasm_sysroot"
  rm -rf "$wasm_sysroot"
  mkdir -p "$wasm_sysroot"/{include,lib,work}
  cd "$wasm_sysroot/work"
  download_debian_sources opus nettle protobuf >download.log
  local process_ids=() process_id
  build_autoconf_library opus-*/ install --disable-doc --disable-extra-programs \
    --disable-intrinsics --disable-rtcd --disable-stack-protector &>opus.log &
  process_ids+=($!)
  build_autoconf_library nettle-*/ "install-headers install-static" --disable-assembler \
    --disable-public-key --disable-documentation --disable-openssl --disable-pic \
    CC_FOR_BUILD=gcc &>nettle.log &
  process_ids+=($!)
  build_protobuf &>protobuf.log &
  process_ids+=($!)
  for process_id in "${process_ids[@]}"; do
    wait "$process_id" || { tail -n 30 ./*.log >&2 && exit 1; }
  done
  # /usr/include itself would add glibc's headers.
  ln -s /usr/include/{boost,fmt,google,nlohmann,spdlog,xxhash.h} "$wasm_sysroot/include"
  cd "$wasm_sysroot"
  rm -r work
  touch .complete
)

# Puts the toolchain in PATH. Concurrent builds wait for each other's installation.
prepare_wasm_toolchain() {
  export PATH=$PATH:$emscripten_directory/bin EM_BINARYEN_ROOT=$binaryen_directory
  mkdir -p "$cache_directory"
  (
    flock 9
    install_conda_package "$emscripten_directory" emscripten=4.0.9
    install_conda_package "$binaryen_directory" binaryen=121
    build_wasm_libraries
  ) 9>"$cache_directory/lock"
}
