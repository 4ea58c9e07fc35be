"""Puts a real cluster through one long outage while rooms sing, and records what clients see.

Mutes, removals, erasures and deletions are sent before, during and after the outage.
Then run check_outage.py OUTPUT_DIRECTORY.
"""

import argparse
import concurrent.futures
import contextlib
import os
import random
import shutil
import signal
import sys
import threading
import time

from recorded_api import RecordedApi
from support.cluster import NODE_PORT, get_url
from support.polling import poll_until, wait_until
from testbed import Testbed, start_thread

OUTAGES = {
    "etcd-lost": "etcd starts empty; then `cuckoo cluster recover`",
    "etcd-restored": "etcd starts from a snapshot; then `cuckoo cluster recover --force`",
    "group-waits": "a store is down and a second restarts",
    "all-mixers": "every mixer restarts",
    "two-mixers": "empty rooms fill the cluster, and the two busiest mixers are lost for good",
}
SINGER_COUNT = 4


class Room:
    """Has a short first take with one more singer, who then leaves, and a long second one."""

    def __init__(self, run, name):
        self.run, self.api, self.testbed, self.name = run, run.api, run.testbed, name
        self.phones, self.take_ids, self.ended_user_ids = [], [], set()
        self.id = self.testbed.create_room(seat_count=SINGER_COUNT + 1).id
        self.testbed.record("room_created", room=self.id, seat_count=SINGER_COUNT + 1)

    def send_command(self, kind, attempt_count=1, **fields):
        command = {"id": f"{random.getrandbits(63) | 1:016x}", "kind": kind, **fields}
        return self.api.call_with_retries(
            "command", "POST", f"/v1/rooms/{self.id}/commands", command, room=self.id,
            attempt_count=attempt_count)

    def start_take(self, frame_count):
        self.send_command("set_song", 40, song={"id": "song", "frame_count": frame_count})
        status, event = self.send_command("play", 40)
        if status == 200:
            self.take_ids.append(f"{self.id}-{event['sequence']}")

    def record_first_take(self):
        for slot in range(SINGER_COUNT + 1):
            user_id = f"{self.name}s{slot}u{next(self.testbed.counter)}"
            ticket = self.testbed.api.call(
                "POST", f"/v1/rooms/{self.id}/tickets", {"user_id": user_id})["ticket"]
            self.phones.append(self.testbed.start_phone(
                user_id, ticket, slot, skew_ppm=random.uniform(-100, 100), room=self.id))
        self.run.phones += self.phones
        wait_until(lambda: all(phone.get_status().get("connected") for phone in self.phones),
                   "the phones to connect")
        time.sleep(2)
        self.start_take(150)
        wait_until(lambda: self.read_take(self.take_ids[0]) == "finished", "the first take",
                   interval_s=0.5)
        self.former_phone = self.phones.pop()
        self.former_phone.send_line("leave_room")
        wait_until(lambda: not self.former_phone.is_running(), "the leave")

    def read_take(self, take_id):
        status, take = self.api.call_api("take", "GET", f"/v1/takes/{take_id}", take=take_id)
        return status == 200 and take["state"]

    def erase_user(self, user_id):
        self.api.call_api("erase", "DELETE", f"/v1/users/{user_id}", user=user_id)
        self.read_take(self.take_ids[0])

    def interrupt_phone(self, phone):
        """The phone is offline or killed, so only the servers can enforce a later mute."""
        if random.random() < 0.25:
            self.testbed.record("phone_fault", action="kill", user=phone.user_id)
            return phone.process.kill()
        self.testbed.record("phone_fault", action="offline", user=phone.user_id)
        cut_id = self.testbed.sandbox.firewall.cut_client(phone.device)
        self.run.load_ended.wait(random.uniform(1, 4))
        if random.random() < 0.7:
            self.end_capture(phone)
        self.run.load_ended.wait(random.choice([3, 15, 40]))
        self.testbed.sandbox.firewall.restore_links(cut_id)

    def end_capture(self, phone):
        fields = random.choice([{"kind": "set_muted", "flag": True}] * 2 + [{"kind": "remove"}])
        if self.send_command(user_id=phone.user_id, **fields)[0] == 200:
            self.ended_user_ids.add(phone.user_id)

    def run_operations(self):
        """The first two singers are left alone, so that the live mix can be judged."""
        online_phones, seek_index = self.phones[2:], 0
        while not self.run.load_ended.wait(random.expovariate(0.7)):
            weights = dict(read=6, list=3, erase_former=0.7, erase_singer=0.3, delete=0.15,
                           end_capture=0.5, interrupt=0.8, seek=0.2)
            action = random.choices(list(weights), list(weights.values()))[0]
            phone = random.choice(self.phones[2:])
            if action == "read":
                self.read_take(random.choice(self.take_ids))
            elif action == "list":
                self.run.list_takes("room", self.id)
                self.run.list_takes("user", random.choice([phone, self.former_phone]).user_id)
            elif action == "erase_former":
                self.erase_user(self.former_phone.user_id)
            elif action == "erase_singer":
                self.erase_user(self.phones[-1].user_id)
            elif action == "delete":
                take_id = self.take_ids[0]
                self.api.call_api("delete", "DELETE", f"/v1/takes/{take_id}", take=take_id)
            elif action == "end_capture" and phone.user_id not in self.ended_user_ids:
                self.end_capture(phone)
            elif action == "interrupt" and phone in online_phones:
                online_phones.remove(phone)
                self.run.threads.append(start_thread(self.interrupt_phone, phone))
            elif action == "seek" and self.has_endless_song:
                # Far ahead, so that no position of the take is sung twice.
                seek_index += 10000
                self.send_command("seek", frame_index=seek_index)

    def sing_second_take(self):
        time.sleep(random.uniform(0, 18))
        frame_count = random.choice([0, 0, 1200, 9000])
        self.has_endless_song = frame_count == 0
        self.start_take(frame_count)
        self.run_operations()


class Run:
    def __init__(self, options):
        self.options, self.outages = options, options.outage
        self.testbed = Testbed(options.prefix, options.output_directory)
        self.api = RecordedApi(self.testbed)
        self.load_ended = threading.Event()
        self.phones, self.threads = [], []

    def list_takes(self, kind, key):
        return self.api.list_pages(
            f"{kind}_takes", f"/v1/{kind}s/{key}/takes", "takes", 100, **{kind: key})

    def fill_cluster(self):
        for index in range(1000):
            status, _ = self.api.call_api(
                "fill", "POST", "/v1/rooms", {"seat_count": 2},
                headers={"Idempotency-Key": f"fill-{index}"})
            if status == 503:
                break
        self.api.call_api("full_status", "GET", "/v1/status")

    def replace_etcd(self):
        testbed = self.testbed
        for node_id in testbed.etcd_ids:
            testbed.stop_node(node_id)
        token = testbed.settings["etcd"]["initial-cluster-token"] = "replaced"
        members = ",".join(f"{name}={get_url(name, NODE_PORT)}" for name in testbed.etcd_ids)
        for node_id in testbed.etcd_ids:
            shutil.rmtree(testbed.get_data_directory(node_id))
            if "etcd-restored" in self.outages:
                testbed.sandbox.check_command(
                    "etcdctl", "snapshot", "restore", "backup", f"--name={node_id}",
                    f"--data-dir={testbed.get_data_directory(node_id)}",
                    f"--initial-cluster={members}", f"--initial-cluster-token={token}",
                    f"--initial-advertise-peer-urls={get_url(node_id, NODE_PORT)}")
        time.sleep(random.uniform(0, 5))
        testbed.start_etcd(len(testbed.etcd_ids))

    def begin_outage(self, outage):
        """Returns the function that ends it."""
        testbed = self.testbed
        if outage == "group-waits":
            down_id, restarted_id = random.sample(testbed.list_nodes("store"), 2)
            testbed.stop_node(down_id)
            time.sleep(random.uniform(0, 3))
            testbed.restart_node(restarted_id, signal.SIGKILL)
            return lambda: testbed.start_node(down_id)
        if outage == "two-mixers":
            nodes = testbed.api.call("GET", "/v1/status")["nodes"]
            nodes.sort(key=lambda node: node.get("load", {}).get("member_count", -1))
            for node in nodes[-2:]:
                testbed.pause_node(node["id"])
            return lambda: None
        if outage == "all-mixers":
            for node_id in testbed.list_nodes("mixer"):
                testbed.stop_node(node_id)
            return lambda: [testbed.start_node(name) for name in testbed.list_nodes("mixer")]
        self.replace_etcd()
        return lambda: testbed.sandbox.check_command(
            "cuckoo", "cluster", "recover", "--config", testbed.get_config_path("coordinator-0"),
            "--stores", ",".join(testbed.list_nodes("store")),
            *["--force"] * (outage == "etcd-restored"))

    def run_outages(self):
        if "etcd-restored" in self.outages:
            time.sleep(random.uniform(0, 10))
            self.testbed.sandbox.check_command(
                "etcdctl", f"--endpoints={self.testbed.get_etcd_urls()[0]}",
                "--command-timeout=60s", "snapshot", "save", "backup")
        time.sleep(random.uniform(8, 14))
        active = []
        for outage in self.outages:
            start_time = time.monotonic()
            active.append((outage, start_time, self.begin_outage(outage)))
            time.sleep(random.uniform(0, 8))
        time.sleep(self.options.outage_s)
        # The recovery needs every store, so it comes last.
        for outage, start_time, end_outage in sorted(active, key=lambda entry: "etcd" in entry[0]):
            end_time = time.monotonic()
            end_outage()
            self.testbed.record("outage", name=outage, t0=start_time, end_began=end_time)
            time.sleep(random.uniform(0, 3))

    def wait_for_takes(self, take_ids):
        def are_all_finished():
            answers = [self.testbed.call_api("GET", f"/v1/takes/{take_id}") for take_id in take_ids]
            return all(status == 404 or (status == 200 and take["state"] == "finished")
                       for status, take in answers)

        poll_until(are_all_finished, 120, 1)

    def read_final_state(self, rooms, cursor):
        self.api.call_with_retries("old_cursor", "GET", f"/v1/events?cursor={cursor}&limit=1")
        take_ids = {take_id for room in rooms for take_id in room.take_ids}
        for room in rooms:
            take_ids.update(take["take_id"] for take in self.list_takes("room", room.id) or [])
        self.wait_for_takes(take_ids)
        self.testbed.upload_spools(self.phones)
        time.sleep(10)  # Late frames make a revision after 2 to 7 s.
        self.testbed.record("final_reads")
        self.testbed.stop_node(random.choice(self.testbed.list_nodes("store")))
        for take_id in sorted(take_ids):
            self.api.read_final_take(take_id)
        for room in rooms:
            self.list_takes("room", room.id)
        for phone in self.phones:
            self.list_takes("user", phone.user_id)
        self.testbed.record_final_state([phone.user_id for phone in self.phones])

    def run_scenario(self):
        options, testbed = self.options, self.testbed
        # Seven mixers keep the reserve for two. The singing rooms take a third of the seats.
        mixer_count = 7 if "two-mixers" in self.outages else 4
        testbed.settings["mixer"]["thread_seat_limit"] = 4 * options.rooms
        testbed.start(3, options.stores, mixer_count, 3)
        testbed.record("start", options=vars(options))
        cursor = testbed.api.call("GET", "/v1/events")["cursor"]
        rooms = [Room(self, f"r{index}") for index in range(options.rooms)]
        with concurrent.futures.ThreadPoolExecutor(len(rooms)) as pool:
            list(pool.map(Room.record_first_take, rooms))
        if "two-mixers" in self.outages:
            self.fill_cluster()
        self.threads += [start_thread(room.sing_second_take) for room in rooms]
        self.run_outages()
        time.sleep(15)
        self.load_ended.set()
        poll_until(lambda: not any(thread.is_alive() for thread in self.threads), 60)
        time.sleep(3)
        self.api.list_pages("rooms", "/v1/rooms", "rooms", 1000)
        testbed.record("load_end")
        for thread in [start_thread(room.send_command, "close", 80) for room in rooms]:
            thread.join()
        poll_until(lambda: not any(phone.is_running() for phone in self.phones), 100)
        self.read_final_state(rooms, cursor)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix")
    parser.add_argument("output_directory")
    parser.add_argument(
        "outage", nargs="+", choices=OUTAGES, metavar="OUTAGE",
        help="begun in this order. " + "; ".join(f"{k}: {text}" for k, text in OUTAGES.items()))
    for option, default in dict(seed=1, rooms=6, stores=3, outage_s=20).items():
        parser.add_argument("--" + option.replace("_", "-"), type=int, default=default)
    options = parser.parse_args()
    random.seed(options.seed)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    run = Run(options)
    with contextlib.closing(run.testbed):
        run.run_scenario()
    os._exit(0)


if __name__ == "__main__":
    main()
