"""An app reaches its thread limit (RLIMIT_NPROC, or pids.max of a container) during a take.

One app then calls cuckoo_destroy_client. In another, the spool's subdirectory turns read-only, so
the library logs its first warning. The script needs root, because each app gets its own user id.

Right: libcuckoo aborts neither app (K7, K2). Control: the same without the limit.
"""

import os
import resource
import time

import client_app
import stage

FIRST_USER_ID = 61000


class LimitedDevice(client_app.AppDevice):
    def change_user(self, user_id):
        os.setuid(user_id)

    def limit_threads(self):
        resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))


def run_app(cluster, user_id, action, has_limit):
    """Returns the app's exit code, or None if it is still running."""
    room, spool_directory = cluster.create_room(), cluster.directory / f"spool-{user_id}"
    app = client_app.App(
        cluster,
        room.create_ticket("ann"),
        device_class=LimitedDevice,
        tone_hz=440,
        spool_directory=spool_directory,
    )
    app.call_device("change_user", user_id)
    app.join_room()
    room.play_song()
    if has_limit:
        app.call_device("limit_threads")
    try:
        if action == "destroy":
            app.call_device("destroy_client")
        else:
            for path in spool_directory.iterdir():
                path.chmod(0o400)
    except EOFError:
        pass
    time.sleep(3)
    return app.process.exitcode


def check_case(cluster):
    cluster.directory.chmod(0o777)
    cases = [(action, flag) for flag in (False, True) for action in ("destroy", "warning")]
    codes = stage.map_in_parallel(
        lambda index: run_app(cluster, FIRST_USER_ID + index, *cases[index]), range(len(cases))
    )
    return stage.Verdict(
        codes[2:] == [None, None],
        f"exit code at the destruction {codes[2]}, at the first warning {codes[3]} "
        f"(control: {codes[:2]}; None means that the app is running)",
        codes[:2] == [None, None],
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
