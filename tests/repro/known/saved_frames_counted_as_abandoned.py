"""The spool's disk and /dev/shm are full. After an outage of 20 s, the singer returns on a slow
uplink, so live frames are saved before the backlog. The app is killed 12 s later.

Right: abandoned_frame_count is within a second of the frames that are lost (K3). Needs root.
"""

import contextlib
import time

import kill_without_any_space


@contextlib.contextmanager
def resume_on_slow_uplink(cluster, mount_path, app):
    with kill_without_any_space.fill_both_filesystems(cluster, mount_path, app):
        time.sleep(20)
        link = cluster.proxy.links_by_pid[app.process.pid]
        link.uplink_kbit_s, link.queue_bytes, link.is_offline = 150, 4000, False
        time.sleep(4)
        yield


if __name__ == "__main__":
    kill_without_any_space.run_with_fault(resume_on_slow_uplink)
