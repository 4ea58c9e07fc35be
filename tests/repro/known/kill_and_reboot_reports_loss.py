"""An app is killed offline in a song, and the device reboots in order before the next launch.

The reboot unmounts the spool's ext4 image and deletes the spool's files in /dev/shm. In one more
case the disk hangs before the kill. The script needs root.

Right: the take is complete and the upload returns OK, except after the hang, which loses frames.
Control: no reboot.
"""

import contextlib
import shutil

import client_app
import failed_spool_disk_gives_complete_stem
import fault_cluster
import spool_faults
import stage


@contextlib.contextmanager
def reboot_device(mount_path):
    for path in (mount_path / "spool").iterdir():
        shutil.rmtree(f"/dev/shm/cuckoo-{path.name}")
    spool_faults.mount_again(mount_path)
    yield mount_path


def check_case(cluster):
    def check_recovery(arguments):
        lost_count, is_complete, figure = spool_faults.sing_and_upload(cluster, *arguments)
        if arguments[0] is spool_faults.inject_no_fault:
            return lost_count == 0 and is_complete and "returned OK" in figure, figure
        return lost_count > 100 and not is_complete and "returned DATA_LOSS" in figure, figure

    cases = [
        (spool_faults.inject_no_fault, 3),
        (spool_faults.inject_no_fault, 3, reboot_device),
        (failed_spool_disk_gives_complete_stem.hang_disk, 6, reboot_device),
    ]
    return fault_cluster.make_verdict(*stage.map_in_parallel(check_recovery, cases))


if __name__ == "__main__":
    client_app.enter_namespaces()
    stage.run_case(check_case, 21200, uses_proxy=True)
