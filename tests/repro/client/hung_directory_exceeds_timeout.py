"""cuckoo_upload_spool is called on a disk that takes 3 s to open the spool directory for listing.

Right: the call returns within timeout_ms (K4), plus 2 s. Control: a healthy disk. Needs cc.
"""

import os
import subprocess

import process_faults
import stage

TIMEOUT_MS = 500
MAX_DURATION_S = 2.5
LIBRARY_SOURCE = b"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <unistd.h>
DIR* fdopendir(int descriptor) {
  DIR* (*open_directory)(int) = dlsym(RTLD_NEXT, "fdopendir");
  if (faccessat(descriptor, "is_hung", F_OK, 0) == 0) sleep(3);
  return open_directory(descriptor);
}
"""


def check_case(cluster):
    spool_directory, library_path = cluster.directory / "spool", cluster.directory / "hung_open.so"
    spool_directory.mkdir()
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=LIBRARY_SOURCE, check=True)
    os.environ["LD_PRELOAD"] = str(library_path)
    control = process_faults.upload_spool(cluster, spool_directory, TIMEOUT_MS)
    (spool_directory / "is_hung").touch()
    case = process_faults.upload_spool(cluster, spool_directory, TIMEOUT_MS)
    return stage.Verdict(
        case["duration_s"] <= MAX_DURATION_S,
        f"timeout_ms {TIMEOUT_MS}: {case['result']} after {case['duration_s']} s "
        f"(control: {control['duration_s']} s)",
        control["duration_s"] <= MAX_DURATION_S,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
