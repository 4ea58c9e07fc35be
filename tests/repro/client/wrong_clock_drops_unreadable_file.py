"""A device's clock is corrected by nine days after a take, and one upload cannot read the files.

The app was killed while offline. The first upload runs as a user who may delete the spool's files
but not read them, which stands for any transient read error. The second can read them. Needs root.

Right: the take is a minute old, so the second upload saves every frame (S1, K26).
Control: the same read error with a correct clock.
"""

import os
from pathlib import Path

import client_app
import process_faults
import stage

USER_ID = 61000


class UnprivilegedDevice(client_app.AppDevice):
    def change_user(self):
        os.setuid(USER_ID)


def upload_after_read_error(cluster, spool_directory, room, clock_offset_s):
    for subdirectory in spool_directory.iterdir():
        volatile_directory = Path(f"/dev/shm/cuckoo-{subdirectory.name}")
        for path in (
            *(spool_directory, subdirectory, volatile_directory),
            *volatile_directory.iterdir(),
        ):
            os.chown(path, USER_ID, -1)
    os.environ["CLOCK_OFFSET_S"] = str(clock_offset_s)
    app = client_app.App(cluster, device_class=UnprivilegedDevice, spool_directory=spool_directory)
    app.call_device("change_user")
    first = app.call_device("upload_spool", 5000)
    second = process_faults.upload_spool(cluster, spool_directory, 20000)
    is_complete = client_app.wait_for_completeness(room)
    return is_complete, (
        f"{first['result']} with {first['abandoned_frame_count']} frames abandoned, then "
        f"{second['result']}; is_complete {is_complete}"
    )


def check_case(cluster):
    cluster.directory.chmod(0o755)
    directories = [cluster.directory / name for name in ("control", "case")]
    rooms = stage.map_in_parallel(
        lambda directory: client_app.fill_spool(cluster, directory, 8, is_killed=True)[0],
        directories,
    )
    process_faults.preload_fault_library(cluster)
    control, case = [
        upload_after_read_error(cluster, *arguments)
        for arguments in zip(directories, rooms, (0, 9 * process_faults.DAY_S))
    ]
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 19200, uses_proxy=True)
