"""cuckoo_upload_spool is called on an empty spool directory, on a disk whose syncs take 5 s.

Right: the call returns within timeout_ms (K4), plus 0.3 s. Control: a healthy disk. Needs cc.
"""

import os
import subprocess

import process_faults
import stage

TIMEOUT_MS = 500
MAX_DURATION_S = 0.8
LIBRARY_SOURCE = b"""
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) { sleep(5); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return fsync(descriptor); }
"""


def check_case(cluster):
    spool_directory, library_path = cluster.directory / "spool", cluster.directory / "slow_sync.so"
    spool_directory.mkdir()
    control = process_faults.upload_spool(cluster, spool_directory, TIMEOUT_MS)
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=LIBRARY_SOURCE, check=True)
    os.environ["LD_PRELOAD"] = str(library_path)
    case = process_faults.upload_spool(cluster, spool_directory, TIMEOUT_MS)
    return stage.Verdict(
        case["duration_s"] <= MAX_DURATION_S,
        f"timeout_ms {TIMEOUT_MS}: {case['result']} after {case['duration_s']} s "
        f"(control: {control['duration_s']} s)",
        control["duration_s"] <= MAX_DURATION_S,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
