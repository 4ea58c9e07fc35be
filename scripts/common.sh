# shellcheck shell=bash
# Sourced by every script: enables strict mode and changes to the repository root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Parallel compilers and tests: one per core, and at most one per 1.5 GiB of memory.
memory_job_limit=$(awk '/^MemTotal/ { print int($2 / 1572864) + 1 }' /proc/meminfo)
job_count=${CUCKOO_JOBS:-$(($(nproc) < memory_job_limit ? $(nproc) : memory_job_limit))}

# Keeps toolchains and libraries that all checkouts share.
# shellcheck disable=SC2034 # The scripts use it.
cache_root=${CUCKOO_CACHE:-${XDG_CACHE_HOME:-$HOME/.cache}/cuckoo}

print_step() {
  printf '\n== %s (at %d s)\n' "$1" "$SECONDS"
}

# build_preset PRESET [TARGET...]
build_preset() {
  local preset=$1
  shift
  cmake --preset "$preset" --log-level=WARNING >/dev/null
  nice ninja -C "build/$preset" -j "$job_count" -k 0 "$@"
}

# extract_commands PAGE PATTERN: prints the shell blocks of docs/PAGE.md that match PATTERN.
extract_commands() {
  awk -v RS='```' -v pattern="$2" 'NR % 2 == 0 && sub(/^sh\n/, "") && $0 ~ pattern' "docs/$1.md" |
    grep .
}

# download_debian_sources PACKAGE...: unpacks them in the current directory. Uses its own package
# lists, so the system needs no deb-src entry.
download_debian_sources() {
  mkdir -p apt/lists/partial
  # shellcheck disable=SC2016 # The variables are apt's.
  apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' \
    'Identifier: Packages' 'Origin: Debian' 'Component: main' | sort -u >apt/sources.list
  local apt_options=(-qq -o "Dir::Etc::SourceList=$PWD/apt/sources.list" -o APT::Sandbox::User=root
    -o Dir::Etc::SourceParts=/dev/null -o "Dir::State::Lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt")
  apt-get "${apt_options[@]}" update
  apt-get "${apt_options[@]}" source "$@"
}

# install_conda_package DIRECTORY SPECIFICATION
install_conda_package() {
  [[ ! -e $1/.complete ]] || return 0
  if ! command -v micromamba >/dev/null; then
    echo "error: micromamba is not installed; it is needed to install $2 from conda-forge" >&2
    exit 1
  fi
  print_step "Installing $2 in $1"
  rm -rf "$1"
  micromamba create --yes --quiet --prefix "$1" --override-channels --channel conda-forge "$2"
  touch "$1/.complete"
}

# link_minio DIRECTORY: the tests start this S3 server from beside the programs under test.
link_minio() {
  local version=2025.01.20.14.49.07
  install_conda_package "$cache_root/minio-$version" "minio-server=$version"
  ln -sf "$cache_root/minio-$version/bin/minio" "$1/minio"
}
