"""As checkpoints_fill_spool_under_noise_gate.py, on a disk whose syncs take 0.5 s."""

import checkpoints_fill_spool_under_noise_gate as noise_gate
import process_faults
import stage


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    for has_gate in (True, False):
        process_faults.set_sync_fault(cluster.directory / f"spool-{has_gate}", delay_ms=500)
    return noise_gate.check_case(cluster)


if __name__ == "__main__":
    stage.run_case(check_case, 21100, uses_proxy=True)
