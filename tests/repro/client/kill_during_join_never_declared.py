"""An app is killed after its join has been applied and before the grant arrives.

The user relaunches the app, sings the rest of the take, leaves and uploads the spool.

Right: no frame is missing, so the take is complete after the upload (docs/libcuckoo.md, The
spool). Control: the first run is killed after its grant.
"""

import contextlib
import re
import socket
import threading
import time

import client_app
import stage


def start_request_forwarder(cluster):
    """Returns the URL of a proxy that drops every response with a member_key."""
    listener = socket.create_server((stage.LOOPBACK, 0))
    port = int(cluster.api_url.rsplit(":", 1)[1])

    def forward_bytes(source, target):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not re.search(rb'"member_key": ?"[^"]', data):
                target.sendall(data)

    def accept_connections():
        while True:
            pair = listener.accept()[0], socket.create_connection((stage.LOOPBACK, port))
            for ends in (pair, pair[::-1]):
                threading.Thread(target=forward_bytes, args=ends, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://{stage.LOOPBACK}:{listener.getsockname()[1]}"


def sing_take(cluster, receives_grant):
    room, spool_directory = cluster.create_room(), cluster.directory / f"spool-{receives_grant}"
    friend = client_app.join_app(room, "friend", tone_hz=440)
    room.play_song()
    urls = None if receives_grant else [start_request_forwarder(cluster)]
    first_run = client_app.App(
        cluster, room.create_ticket("ann"), urls=urls, spool_directory=spool_directory
    )
    first_run.call_device("start_client")
    stage.wait_until(lambda: room.find_member("ann"), 10, "the join")
    time.sleep(0.5)
    first_run.kill_process()
    second_run = client_app.join_app(room, "ann", tone_hz=550, spool_directory=spool_directory)
    time.sleep(3)
    room.send_command("stop")
    for app in (friend, second_run):
        app.leave_room(20)
    second_run.call_device("destroy_client")
    upload = second_run.call_device("upload_spool", 20000)
    is_complete = client_app.wait_for_completeness(room)
    return is_complete, f"the upload returned {upload['result']}; is_complete {is_complete}"


def check_case(cluster):
    control, case = stage.map_in_parallel(lambda flag: sing_take(cluster, flag), [True, False])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
