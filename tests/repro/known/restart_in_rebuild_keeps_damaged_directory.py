"""store-0 starts with a corrupt index, and restarts before it is rebuilt.

Right: within 40 s of a later erasure, that is complete and no store file has the singer's audio.
Control: store-0 does not restart.
"""

import functools

import fault_cluster
from erased_audio_left_in_damaged_directory import run_scenario

if __name__ == "__main__":
    fault_cluster.run_control_and_case(
        functools.partial(run_scenario, restarted_id="store-0"), 21000
    )
