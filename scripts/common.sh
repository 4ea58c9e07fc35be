# shellcheck shell=bash
# Sourced by every script: enables strict mode and changes to the repository root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Parallel compilers and tests: one per core, and at most one per 1.5 GiB of memory.
memory_job_limit=$(awk '/^MemTotal/ { print int($2 / 1572864) + 1 }' /proc/meminfo)
job_count=${CUCKOO_JOBS:-$(($(nproc) < memory_job_limit ? $(nproc) : memory_job_limit))}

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

# extract_commands PAGE PATTERN: prints the code blocks of docs/PAGE.md that match PATTERN.
extract_commands() {
  awk -v RS='```[a-z]*\n' -v pattern="$2" 'NR % 2 == 0 && $0 ~ pattern' "docs/$1.md" | grep .
}
