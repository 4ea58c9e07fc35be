/* A library for LD_PRELOAD that makes the disk at $FAULTY_DISK misbehave. A fault lasts for as long
 * as $FAULT_DIRECTORY has the file with its name:
 *
 *   slow_syncs      fsync and fdatasync take 100 ms.
 *   failed_syncs    They fail with EIO.
 *   hung_syncs      They block.
 *   hung_writes     write and pwrite block.
 *   hung_removals   unlink, unlinkat and remove block.
 *   failed_removals They fail with EROFS.
 *   hung_listings   fdopendir and opendir block. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CALL_NEXT(function, ...) ((__typeof__(function)*)dlsym(RTLD_NEXT, #function))(__VA_ARGS__)

static bool is_active(const char* fault) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", getenv("FAULT_DIRECTORY"), fault);
  return access(path, F_OK) == 0;
}

/* An absolute `path` takes precedence over `descriptor`, as in openat. */
static bool is_on_disk(int descriptor, const char* path) {
  char link[64], target[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (path[0] != '/' && readlink(link, target, sizeof target - 1) > 0) path = target;
  const char* disk = getenv("FAULTY_DISK");
  return strncmp(path, disk, strlen(disk)) == 0;
}

static void block_during(const char* fault) {
  while (is_active(fault)) usleep(10000);
}

static bool fail_during(const char* fault, int error_number) {
  if (!is_active(fault)) return false;
  errno = error_number;
  return true;
}

static bool fail_removal(int descriptor, const char* path) {
  if (!is_on_disk(descriptor, path)) return false;
  block_during("hung_removals");
  return fail_during("failed_removals", EROFS);
}

int fsync(int descriptor) {
  if (is_on_disk(descriptor, "")) {
    block_during("hung_syncs");
    if (is_active("slow_syncs")) usleep(100000);
    if (fail_during("failed_syncs", EIO)) return -1;
  }
  return CALL_NEXT(fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }

ssize_t write(int descriptor, const void* data, size_t size) {
  if (is_on_disk(descriptor, "")) block_during("hung_writes");
  return CALL_NEXT(write, descriptor, data, size);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (is_on_disk(descriptor, "")) block_during("hung_writes");
  return CALL_NEXT(pwrite, descriptor, data, size, offset);
}

int unlinkat(int descriptor, const char* path, int flags) {
  return fail_removal(descriptor, path) ? -1 : CALL_NEXT(unlinkat, descriptor, path, flags);
}

int unlink(const char* path) { return unlinkat(AT_FDCWD, path, 0); }

int remove(const char* path) { return fail_removal(AT_FDCWD, path) ? -1 : CALL_NEXT(remove, path); }

DIR* fdopendir(int descriptor) {
  if (is_on_disk(descriptor, "")) block_during("hung_listings");
  return CALL_NEXT(fdopendir, descriptor);
}

DIR* opendir(const char* path) {
  if (is_on_disk(AT_FDCWD, path)) block_during("hung_listings");
  return CALL_NEXT(opendir, path);
}
