"""A store starts with a data directory that does not exist yet.

Right: it syncs that directory's parent (B2). Control: it syncs the directory itself. Needs cc.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import stage

LIBRARY_SOURCE = rb"""
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
  char link[64], path[4097] = "";
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, 4096) > 0) dprintf(2, "fsync %s\n", path);
  return syscall(SYS_fsync, descriptor);
}
"""


def check_case(cluster):
    parent, library_path = cluster.directory.resolve() / "disk", cluster.directory / "sync_log.so"
    parent.mkdir()
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=LIBRARY_SOURCE, check=True)
    pid = next(node["pid"] for node in cluster.list_nodes() if node["id"] == "store-0")
    os.kill(pid, signal.SIGINT)
    stage.wait_until(lambda: not Path(f"/proc/{pid}").exists(), 60, "the store's exit")
    os.environ["LD_PRELOAD"] = str(library_path)
    config_path = cluster.data_directory / "store-0/node.toml"
    store = cluster.start_cli("store", "--config", config_path, "--data-dir", parent / "data")

    def is_synced(path):
        return f"fsync {path}\n" in store.log_path.read_text()

    stage.wait_until(lambda: is_synced(parent / "data"), 60, "the sync of the data directory")
    time.sleep(2)
    return stage.Verdict(is_synced(parent), f"parent synced: {is_synced(parent)}", True)


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
