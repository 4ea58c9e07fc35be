"""A singer is offline over the stop and the seal, and the backend then mutes or removes that user.

Trigger: etcd answers after 400 ms (within C3), and is unreachable for 25 s from just after the
command's response. The app comes back online during that outage, 8 s after the response.
Expected (C9, P6, K25): the take has no frame from over 1 s after the acknowledged command.
Control: the same outage after a command on a fast etcd.
"""

import asyncio
import contextlib
import logging
import signal
import threading
import time

from testbed import poll_until, run_case, wait_until

ETCD_LATENCY_S = 0.4
MUTED_DURATION_S = 8
OUTAGE_DURATION_S = 25
GRACE_TICKS = 50


class EtcdProxy:
    """Delays etcd's responses to all nodes by latency_s."""

    def __init__(self, testbed):
        self.latency_s, self.loop, endpoints = 0, asyncio.new_event_loop(), []
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        for port, name in enumerate(testbed.list_nodes("etcd"), testbed.base_port + 90):
            listening = self.forward_port(port, testbed.ports[name][0])
            asyncio.run_coroutine_threadsafe(listening, self.loop).result()
            endpoints.append(f"https://127.0.0.1:{port}")
        names = [name for name in testbed.list_nodes() if not name.startswith("etcd")]
        for name in names:
            testbed.stop_node(name, signal.SIGINT)
            testbed.commands[name] += ["--etcd-endpoints", ",".join(endpoints)]
        for name in names:
            testbed.start_node(name)
        wait_until(testbed.is_healthy, 90, "every node to be up")

    async def copy_stream(self, reader, writer, is_response):
        due_time = 0
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                due_time = max(due_time + 1e-6, self.loop.time() + self.latency_s * is_response)
                self.loop.call_at(due_time, writer.write, data)
        self.loop.call_at(due_time + 0.01, writer.close)

    async def forward_port(self, listen_port, target_port):
        async def forward_connection(reader, writer):
            try:
                connection = await asyncio.open_connection("127.0.0.1", target_port)
            except OSError:
                return writer.close()
            target_reader, target_writer = connection
            await asyncio.gather(
                self.copy_stream(reader, target_writer, False),
                self.copy_stream(target_reader, writer, True),
            )

        await asyncio.start_server(forward_connection, "127.0.0.1", listen_port)


def count_forbidden_frames(testbed, proxy, latency_s, kind):
    """Returns the number of stored frames from over 1 s after the command."""
    wait_until(testbed.is_healthy, 90, "every node to be up")
    room_id, user_id = testbed.create_room(), f"ann-{kind}-{latency_s}"
    singer = testbed.join_phone(room_id, user_id)
    friend = testbed.join_phone(room_id, f"bob-{kind}-{latency_s}", slot=1)
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(3)
    cut_id = testbed.cut_links([singer.device], testbed.list_nodes())
    testbed.send_command(room_id, "stop")
    testbed.wait_for_take(take_id)
    proxy.latency_s = latency_s
    time.sleep(2)
    event = testbed.send_command(room_id, kind, user_id=user_id, flag=kind == "set_muted")
    for name in testbed.list_nodes("etcd"):
        testbed.stop_node(name)
    proxy.latency_s = 0
    time.sleep(MUTED_DURATION_S)
    testbed.restore_links(cut_id)
    time.sleep(1)
    singer.send_line("leave_room")
    time.sleep(OUTAGE_DURATION_S - MUTED_DURATION_S - 1)
    for name in testbed.list_nodes("etcd"):
        testbed.start_node(name)
    friend.send_line("leave_room")
    poll_until(lambda: (testbed.wait_for_take(take_id) or {}).get("is_complete"), 60, 1)
    take = testbed.wait_for_take(take_id)
    description = take["description"]
    participant = next(p for p in description["participants"] if p["user_id"] == user_id)
    stem = next(stem for stem in take["stems"] if stem["member_id"] == participant["member_id"])
    end_index = event["tick"] + GRACE_TICKS - description["segments"][0]["start_tick"]
    print(f"{kind}, latency_s={latency_s}: limit {end_index}, ranges {stem['ranges']}, "
          f"complete {take['is_complete']}, {singer.get_status()}")
    return sum(
        run["first_frame_index"] + offset > end_index
        for run in stem["ranges"]
        for offset in range(run["frame_count"])
    )


def check_case(testbed):
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    proxy = EtcdProxy(testbed)
    mute_count = count_forbidden_frames(testbed, proxy, ETCD_LATENCY_S, "set_muted")
    removal_count = count_forbidden_frames(testbed, proxy, ETCD_LATENCY_S, "remove")
    control_count = count_forbidden_frames(testbed, proxy, 0, "set_muted")
    figure = (
        f"{mute_count} frames from over 1 s after the mute are in the take, and {removal_count} "
        f"after the removal (control: {control_count})"
    )
    return mute_count + removal_count == 0, figure, control_count == 0


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
