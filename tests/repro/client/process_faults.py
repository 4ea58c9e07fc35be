"""Faults of single processes, through LD_PRELOAD: wall clock offsets and spool syncs. Needs cc."""

import os
import signal
import subprocess
import time
from pathlib import Path

import client_app
import stage

DAY_S = 86400
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long clock_offset_s;
__attribute__((constructor)) static void read_clock_offset(void) {
  const char* text = getenv("CLOCK_OFFSET_S");
  if (text) clock_offset_s = atol(text);
}
int clock_gettime(clockid_t clock, struct timespec* value) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock, value);
  if (result == 0 && clock == CLOCK_REALTIME) value->tv_sec += clock_offset_s;
  return result;
}
/* The file SPOOL_DIRECTORY.fault holds "DELAY_MS ERRNO". */
int fsync(int descriptor) {
  char link[64], path[4200] = "";
  int delay_ms = 0, error_number = 0;
  sprintf(link, "/proc/self/fd/%d", descriptor);
  char* suffix = readlink(link, path, 4096) > 0 ? strstr(path, "/spool-v") : NULL;
  if (suffix) strcpy(suffix, ".fault");
  FILE* file = suffix ? fopen(path, "r") : NULL;
  if (file) {
    if (fscanf(file, "%d %d", &delay_ms, &error_number) == 2) usleep(1000 * delay_ms);
    fclose(file);
  }
  if (error_number == 0) return syscall(SYS_fsync, descriptor);
  errno = error_number;
  return -1;
}
int fdatasync(int descriptor) { return fsync(descriptor); }
"""


def preload_fault_library(cluster):
    """Every process that starts later loads the library, which does nothing by default."""
    path = cluster.directory / "process_faults.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", path]
    subprocess.run(command, input=LIBRARY_SOURCE.encode(), check=True)
    os.environ["LD_PRELOAD"] = str(path)


def set_sync_fault(spool_directory, delay_ms=0, error_number=0):
    """Applies to each fsync below the subdirectories of spool_directory."""
    temporary_path = Path(f"{spool_directory}.new")
    temporary_path.write_text(f"{delay_ms} {error_number}")
    temporary_path.rename(f"{spool_directory}.fault")


def restart_node(cluster, node_id, clock_offset_s=0):
    """Restarts the node with its wall clock ahead by clock_offset_s. Not thread-safe."""
    node = next(node for node in cluster.list_nodes() if node["id"] == node_id)
    os.kill(node["pid"], signal.SIGINT)

    def has_exited():
        for process in cluster.processes:
            process.poll()
        return not Path(f"/proc/{node['pid']}").exists()

    stage.wait_until(has_exited, 30, f"the exit of {node_id}")
    os.environ["CLOCK_OFFSET_S"] = str(clock_offset_s)
    config_path = cluster.data_directory / node_id / "node.toml"
    pid = cluster.start_cli(node["role"], "--config", config_path).pid
    del os.environ["CLOCK_OFFSET_S"]

    def is_up():
        try:
            return any(n.get("pid") == pid and n["state"] == "up" for n in cluster.list_nodes())
        except (OSError, stage.ApiError):
            return False

    stage.wait_until(is_up, 60, f"the restart of {node_id}")
    time.sleep(1)


def upload_spool(cluster, spool_directory, timeout_ms, urls=None):
    """Returns the outcome of one cuckoo_upload_spool call in a new process."""
    app = client_app.App(cluster, urls=urls, spool_directory=spool_directory)
    outcome = app.call_device("upload_spool", timeout_ms)
    app.kill_process()
    return outcome


def list_file_sizes(spool_directory):
    return [path.lstat().st_size for path in spool_directory.glob("*/*")]
