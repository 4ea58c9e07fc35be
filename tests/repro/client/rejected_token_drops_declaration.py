"""A killed app is launched with its clock nine days ahead, and its first upload gets only 401.

A gateway in front of the cluster rejects every request. The second upload reaches the cluster.

Right: the first returns CUCKOO_UNAVAILABLE (K4), and the second completes the take (S5, K26).
Control: the same with a correct clock.
"""

import http.server
import os
import threading
import time

import client_app
import process_faults
import stage


class RejectingHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        body = b'{"error": {"code": "unauthenticated", "message": "the token is unknown"}}'
        self.send_response_only(401)
        self.send_header("Date", self.date_time_string())
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def upload_after_rejection(cluster, gateway_url, spool_directory, room, clock_offset_s):
    os.environ["CLOCK_OFFSET_S"] = str(clock_offset_s)
    first = process_faults.upload_spool(cluster, spool_directory, 5000, [gateway_url])
    second = process_faults.upload_spool(cluster, spool_directory, 20000)
    is_complete = client_app.wait_for_completeness(room)
    figure = f"{first['result']}, then {second['result']}; is_complete {is_complete}"
    return is_complete and first["result"] == "UNAVAILABLE", figure


def check_case(cluster):
    gateway = http.server.ThreadingHTTPServer((stage.LOOPBACK, 0), RejectingHandler)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()

    def sing_and_kill(spool_directory):
        room = cluster.create_room()
        singer = client_app.join_app(room, "singer", tone_hz=400, spool_directory=spool_directory)
        stage.sleep_until(room.play_song() + 2)
        singer.call_device("set_muted", True)
        stage.wait_until(lambda: singer.get_status()["unsaved_frame_count"] == 0, 20, "the saves")
        time.sleep(2)
        singer.kill_process()
        room.send_command("stop")
        return room

    directories = [cluster.directory / name for name in ("control", "case")]
    rooms = stage.map_in_parallel(sing_and_kill, directories)
    process_faults.preload_fault_library(cluster)
    gateway_url = f"http://{stage.LOOPBACK}:{gateway.server_port}"
    control, case = [
        upload_after_rejection(cluster, gateway_url, *arguments)
        for arguments in zip(directories, rooms, (0, 9 * process_faults.DAY_S))
    ]
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
