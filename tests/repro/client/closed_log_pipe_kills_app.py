"""The reader of an app's log pipe has exited, and libcuckoo then logs a warning.

The app has the default action for SIGPIPE, as a C program does, and writes nothing itself. The
warning is about a spool disk whose syncs fail.

Right: the library does not kill the app, and the singer's frames are saved (K2, K6).
Control: the same warning while the pipe has a reader.
"""

import errno
import os
import signal
import time

import client_app
import process_faults
import stage


class PipedDevice(client_app.AppDevice):
    def redirect_output(self, has_reader):
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        read_end, write_end = os.pipe()
        for descriptor in (1, 2):
            os.dup2(write_end, descriptor)
        if not has_reader:
            os.close(read_end)


def sing_take(cluster, has_reader):
    room, spool_directory = cluster.create_room(), cluster.directory / f"spool-{has_reader}"
    app = client_app.join_app(
        room, "ann", device_class=PipedDevice, tone_hz=440, spool_directory=spool_directory
    )
    app.call_device("redirect_output", has_reader)
    room.play_song()
    process_faults.set_sync_fault(spool_directory, error_number=errno.EIO)
    time.sleep(3)
    if app.process.exitcode is not None:
        return False, f"the app exited with {app.process.exitcode}"
    end_result = app.leave_room(20)["end_result"]
    return end_result == ("OK", ""), f"ENDED: {end_result}"


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    control, case = stage.map_in_parallel(lambda flag: sing_take(cluster, flag), [True, False])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
