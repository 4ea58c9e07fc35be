"""A coordinator gets SIGINT while it renders the Opus mix of a take that begins at song position 3
hours.

Right: it exits at once, here within 3 s (O6), and the render stops with its client (A19).
Control: SIGINT without a render.
"""

import signal
import threading
import time

import api_support
import stage

POSITION_S = 3 * 3600
MAX_EXIT_S = 3


def check_case(cluster):
    room = cluster.create_room()
    room.join_phone("alto", tone_hz=440)
    room.send_command("seek", frame_index=POSITION_S * stage.FRAME_RATE)
    room.play_song()
    time.sleep(2)
    room.send_command("stop")
    room.wait_for_take()

    def measure_exit_s(index, has_render):
        pid = api_support.find_node_pid(cluster, f"coordinator-{index}")
        if has_render:
            path = f"/v1/takes/{room.take_id}/mix?format=opus"
            arguments = cluster, "GET", path, None, None, cluster.client_urls[index]
            threading.Thread(target=api_support.send_request, args=arguments, daemon=True).start()
            time.sleep(0.5)
        start_time = time.monotonic()
        try:
            api_support.stop_process(pid, signal.SIGINT)
        except TimeoutError:
            api_support.stop_process(pid, signal.SIGKILL)
        return time.monotonic() - start_time

    control_s, exit_s = measure_exit_s(1, False), measure_exit_s(2, True)
    print(f"control: {control_s:.2f} s")
    figure = f"the coordinator still runs {exit_s:.1f} s after SIGINT"
    return stage.Verdict(exit_s <= MAX_EXIT_S, figure, control_s <= MAX_EXIT_S)


if __name__ == "__main__":
    stage.run_case(check_case, 18800)
