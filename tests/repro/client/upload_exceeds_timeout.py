"""cuckoo_upload_spool is called offline, on a full spool, and on a small one whose syncs take 5 s.

Right: each call returns CUCKOO_UNAVAILABLE within timeout_ms (K4), plus 0.3 s for the scheduler
and for freeing memory. Control: a small spool on a healthy disk.
"""

import client_app
import full_spool
import process_faults
import stage

TOLERANCE_S = 0.3


def measure_overrun_s(cluster, spool_directory, timeout_ms):
    link = stage.Link()
    link.is_offline = True
    app = client_app.App(cluster, link=link, spool_directory=spool_directory)
    upload = app.call_device("upload_spool", timeout_ms)
    app.kill_process()
    print(f"{spool_directory.name}, timeout_ms {timeout_ms}: {upload}")
    assert upload["result"] == "UNAVAILABLE"
    return upload["duration_s"] - timeout_ms / 1000


def check_case(cluster):
    small, full = cluster.directory / "small", cluster.directory / "full"
    client_app.fill_spool(cluster, small, 2, is_killed=True)
    full_spool.create_full_spool(cluster, full, full_spool.MAX_SPOOL_BYTES - (128 << 10))
    process_faults.preload_fault_library(cluster)
    control_s = measure_overrun_s(cluster, small, 500)
    full_s = max(measure_overrun_s(cluster, full, timeout_ms) for timeout_ms in (100, 300, 4000))
    process_faults.set_sync_fault(small, delay_ms=5000)
    slow_s = measure_overrun_s(cluster, small, 500)
    return stage.Verdict(
        max(full_s, slow_s) <= TOLERANCE_S,
        f"timeout_ms is exceeded by {full_s:.2f} s on a full spool and by {slow_s:.2f} s on a slow "
        f"disk (control: {control_s:.2f} s)",
        control_s <= TOLERANCE_S,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200, uses_proxy=True)
