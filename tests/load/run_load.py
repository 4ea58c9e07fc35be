"""Runs uneven traffic and faults against a real cluster, and records what clients send and receive.

Usage: run_load.py INSTALL_PREFIX OUTPUT_DIRECTORY [options], then check_history.py OUTPUT_DIRECTORY
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

from recorded_api import RecordedApi
from support.polling import poll_until
from testbed import Testbed, start_thread

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("prefix")
parser.add_argument("output_directory")
for option, default in dict(
    seed=1,
    duration_s=120,
    busy_rooms=2,
    quiet_rooms=6,
    mixers=5,
    stores=4,
    coordinators=3,
    fault_threads=2,
    client_faults=1,
    max_fault_s=20,
    erasures=1,
    busy_threads=3,
    long_takes=0,
    busy_slots=7,
    partial_cuts=0,
    creators=0,
    dense_faults=0,
    racks=0,
).items():
    parser.add_argument("--" + option.replace("_", "-"), type=int, default=default)
parser.add_argument(
    "--roles",
    default="mixer,store,coordinator,etcd,machine",
    help="also: all-ROLE, two-ROLE, indexer, relay (the commit relay), "
    "primary (the mixer with the most members)",
)
parser.add_argument(
    "--actions",
    default="kill,kill,pause,pause,isolate,cut,terminate",
    help="also: wipe (a store), slow (etcd or stores), wait (a store is down, a second restarts)",
)
options = parser.parse_args()
random.seed(options.seed)
testbed = Testbed(options.prefix, options.output_directory)
firewall = testbed.sandbox.firewall
api = RecordedApi(testbed)
call_api, call_with_retries, list_pages = api.call_api, api.call_with_retries, api.list_pages
load_ended, run_ended = threading.Event(), threading.Event()
room_ids, take_ids, user_ids, phones, links, threads = [], [], [], [], [], []


class Room:
    def __init__(self, name, is_busy):
        self.name, self.is_busy = name, is_busy
        self.seat_count = 8 if is_busy else random.randint(2, 4)
        self.slot_count = (
            options.busy_slots if is_busy else self.seat_count + (random.random() < 0.3)
        )
        self.phones, self.users, self.is_closed = {}, {}, False
        self.slot_locks = [threading.Lock() for _ in range(8)]
        self.state, self.sent_commands = {}, []

    def create_room(self):
        body = {
            "seat_count": self.seat_count,
            "only_hosts_command": random.random() < 0.15,
            "preset": random.choice(["balanced", "balanced", "low_latency", "smooth"]),
        }
        arguments = (
            "create",
            "POST",
            "/v1/rooms",
            body,
            None,
            {"Idempotency-Key": f"{self.name}-{options.seed}"},
        )
        if random.random() < 0.4:
            start_thread(call_api, *arguments)
        status, room = call_with_retries(*arguments)
        if status == 201:
            self.id, self.creation = room["room_id"], arguments
            room_ids.append(self.id)
        return status == 201

    def create_ticket(self, user_id, role):
        status, response = call_with_retries(
            "ticket",
            "POST",
            f"/v1/rooms/{self.id}/tickets",
            {"user_id": user_id, "role": role, "name": "Name " + user_id},
            room=self.id,
        )
        return response["ticket"] if status == 201 else None

    def join_slot(self, slot, device_suffix="a"):
        if slot not in self.users or (slot not in self.phones and random.random() < 0.3):
            self.users[slot] = f"{self.name}s{slot}u{next(testbed.counter)}"
            user_ids.append(self.users[slot])
        user_id = self.users[slot]
        role = "host" if slot == 0 else "listener" if random.random() < 0.12 else "singer"
        if not load_ended.is_set() and (ticket := self.create_ticket(user_id, role)):
            phone = testbed.start_phone(
                user_id,
                ticket,
                slot,
                user_id + device_suffix,
                random.uniform(-100, 100),
                room=self.id,
                role=role,
            )
            phone.role = role
            self.phones[slot] = phone
            phones.append(phone)

    def send_command(self, command, phone=None):
        command = {"id": f"{random.getrandbits(63) | 1:016x}", **command}
        path = "/v1/member/commands" if phone else f"/v1/rooms/{self.id}/commands"

        def send_once(function=call_api):
            return function(
                "command",
                "POST",
                path,
                command,
                phone and phone.ticket,
                room=self.id,
                issuer=phone and phone.user_id,
                role=phone and phone.role,
            )

        if random.random() < 0.2:
            start_thread(send_once)
        status, _ = send_once(call_with_retries if random.random() < 0.6 else call_api)
        self.sent_commands = self.sent_commands[-5:] + [send_once]
        return status

    def send_random_command(self):
        playback = self.state.get("playback", "stopped")
        weights = {
            "stopped": dict(play=6, set_song=3, seek=1, pause=0.2, stop=0.2),
            "playing": dict(seek=3, pause=1.5, stop=0.9, play=0.2, set_song=0.2),
            "paused": dict(play=6, seek=2, stop=1),
        }[playback] | dict(set_muted=3, set_gain=1, set_ready=1)
        if options.long_takes:
            weights.update(stop=0.01, set_song=0, set_muted=12)
        kind = random.choices(list(weights), list(weights.values()))[0]
        phone = random.choice([None, None, *self.phones.values()])
        command = {"kind": kind}
        if kind == "seek":
            command["frame_index"] = random.randrange(700)
        elif kind == "set_song":
            command["song"] = {
                "id": f"song{next(testbed.counter)}",
                "frame_count": random.choice([0, 300, 600, 1000, 1500]),
            }
        elif kind.startswith("set_"):
            members = self.state.get("members") or [{"user_id": "nobody"}]
            muted = [member for member in members if member.get("is_muted")]
            command["user_id"] = (
                phone.user_id
                if phone and random.random() < 0.8
                else random.choice(members)["user_id"]
            )
            if kind == "set_gain":
                command["gain_db"] = random.randrange(-3000, 1000) / 1024
            elif kind == "set_muted" and muted and random.random() < 0.7:
                command.update(user_id=random.choice(muted)["user_id"], flag=False)
                phone = random.choice(
                    [
                        None,
                        next(
                            (
                                p
                                for p in list(self.phones.values())
                                if p.user_id == command["user_id"]
                            ),
                            None,
                        ),
                    ]
                )
            else:
                command["flag"] = random.random() < 0.6
        if phone and kind != "set_song" and random.random() < 0.3:
            argument = command.get(
                "frame_index", command.get("flag", command.get("gain_db", 0) * 1024)
            )
            phone.send_line(kind, argument, command.get("user_id", "-"))
        else:
            self.send_command(command, phone)
        if self.sent_commands and random.random() < 0.1:
            random.choice(self.sent_commands)()

    def run_commands(self):
        while not self.is_closed and not load_ended.wait(
            random.expovariate(0.8 if self.is_busy else 0.3)
        ):
            status, state = call_api(
                "room", "GET", f"/v1/rooms/{self.id}", room=self.id, timeout_s=2
            )
            if status == 200:
                self.state = state
            self.send_random_command()

    def change_member(self, slot):
        if not self.slot_locks[slot].acquire(blocking=False):
            return
        try:
            phone = self.phones.get(slot)
            if not phone or not phone.is_running():
                self.phones.pop(slot, None)
                return self.join_slot(slot)
            weights = dict(leave=3, replace=1.5, remove=1, backend_leave=0.5, local_mute=1)
            if options.client_faults:
                weights |= dict(kill=2, offline=2.5, suspend=1)
            action = random.choices(list(weights), list(weights.values()))[0]
            start_time = time.monotonic()
            if action == "leave":
                phone.send_line("leave_room")
                poll_until(lambda: not phone.is_running(), 30)
            elif action == "replace":
                self.join_slot(slot, random.choice("ab"))
            elif action in ("remove", "backend_leave"):
                self.send_command({"kind": action.split("_")[-1], "user_id": phone.user_id})
                poll_until(lambda: not phone.is_running(), 5)
            elif action == "local_mute":
                phone.send_line("local_mute", 1)
                load_ended.wait(random.uniform(0.2, 5))
                phone.send_line("local_mute", 0)
            elif action == "kill":
                phone.process.kill()
                phone.process.wait()
            elif action == "offline":
                peers = [
                    testbed.list_nodes(),
                    testbed.list_nodes("mixer"),
                    testbed.list_nodes("coordinator"),
                    [self.state.get("primary", "mixer-0")],
                ]
                cut_id = firewall.cut_links(
                    [phone.device], random.choice(peers) if options.partial_cuts else peers[0]
                )
                load_ended.wait(random.choice([0.5, 2, 5, 10, 25, 35, 70]))
                firewall.restore_links(cut_id)
            elif action == "suspend":
                phone.process.send_signal(signal.SIGSTOP)
                load_ended.wait(random.choice([0.5, 3, 10, 30, 70]))
                phone.process.send_signal(signal.SIGCONT)
            testbed.record(
                "phone_fault",
                t0=start_time,
                action=action,
                name=phone.name,
                user=phone.user_id,
                device=phone.device,
            )
            if not phone.is_running() and random.random() < 0.75 and not self.is_closed:
                time.sleep(random.choice([0, 0.3, 2]))
                self.join_slot(slot)
        finally:
            self.slot_locks[slot].release()

    def run_room(self):
        if not self.create_room():
            return time.sleep(1)
        for slot in range(self.slot_count):
            self.join_slot(slot)
        command_threads = [
            start_thread(self.run_commands)
            for _ in range(options.busy_threads if self.is_busy else 1)
        ]
        end_time = time.monotonic() + (10000 if self.is_busy else random.uniform(20, 150))
        while time.monotonic() < end_time and not load_ended.wait(
            random.expovariate(0.6 if self.is_busy else 0.12)
        ):
            threads.append(start_thread(self.change_member, random.randrange(self.slot_count)))
            if random.random() < 0.05:
                call_api(*self.creation)
        self.is_closed = True
        if random.random() < 0.5:
            for phone in list(self.phones.values()):
                phone.send_line("leave_room")
            time.sleep(random.uniform(0, 3))
        for thread in command_threads if load_ended.is_set() else []:
            thread.join(3)
        for _ in range(40):
            if self.send_command({"kind": "close"}) in (200, 404, 409):
                break
            time.sleep(0.5)


def run_rooms(name, is_busy):
    for index in range(200):
        if not load_ended.is_set():
            Room(f"{name}r{index}", is_busy).run_room()


def run_short_rooms(name):
    """Rooms without phones: a hedged creation, a few commands and a close."""
    for index in range(5000):
        room = Room(f"{name}r{index}", False)
        if load_ended.wait(0.2):
            return
        if room.create_room():
            for kind in random.choice(
                [[], ["play"], ["play", "stop", "play"], ["seek", "play", "pause"]]
            ):
                room.send_command({"kind": kind})
            for _ in range(40):
                if room.send_command({"kind": "close"}) in (200, 404, 409):
                    break
                time.sleep(0.5)


def read_feed(reader, cursor, coordinator=None, is_final=False):
    failure_count = 0
    for _ in range(100000):
        if (run_ended.is_set() and not is_final) or failure_count > 20:
            return
        limit = 1000 if is_final else random.choice([1, 3, 100, 1000])
        status, page = call_api(
            "feed",
            "GET",
            f"/v1/events?cursor={cursor}&limit={limit}&wait_s={0 if is_final else 1}",
            coordinator=coordinator,
            reader=reader,
            timeout_s=2.5,
        )
        if status == 409:
            return
        if status != 200:
            failure_count += is_final
            time.sleep(0.1)
            continue
        cursor = page["cursor"]
        if is_final and not page["events"]:
            return
        for event in page["events"] if reader == "any0" else []:
            if event["type"] == "take_started":
                take_ids.append(event["take_id"])
            if event["type"] in ("take_finished", "take_revised"):
                start_thread(read_take, event["take_id"], event.get("revision"))
        time.sleep(0 if is_final else 0.03)


def read_take(take_id, revision=None):
    query = f"?revision={revision}" if revision else ""
    status, take = call_api(
        "take", "GET", f"/v1/takes/{take_id}{query}", take=take_id, revision=revision
    )
    return take if status == 200 and take["state"] == "finished" else None


def choose_recent(items):
    return random.choice(items[-12:] if random.random() < 0.6 else items)


def run_reads():
    while not run_ended.wait(random.expovariate(6)):
        if not take_ids:
            continue
        take_id, choice = choose_recent(take_ids), random.random()
        if choice < 0.1:
            room_id = choose_recent(room_ids)
            list_pages(
                "room_takes",
                f"/v1/rooms/{room_id}/takes",
                "takes",
                random.choice([1, 2, 5, 100]),
                room=room_id,
            )
        elif choice < 0.2:
            user_id = random.choice(user_ids)
            list_pages(
                "user_takes",
                f"/v1/users/{user_id}/takes",
                "takes",
                random.choice([1, 2, 100]),
                user=user_id,
            )
        elif choice < 0.27:
            list_pages("rooms", "/v1/rooms", "rooms", random.choice([2, 100]))
        elif choice < 0.37:
            call_api("status", "GET", "/v1/status")
        elif choice < 0.42 and links:
            take_id, token = random.choice(links)
            call_api(
                "link_take", "GET", f"/v1/takes/{take_id}?token={token}", token="", take=take_id
            )
        elif (take := read_take(take_id)) and choice < 0.7:
            revision = random.randint(1, take["revision"])
            fields = dict(take=take_id, revision=revision)
            stem = random.choice(take["stems"] or [None])
            if choice < 0.45:
                status, link = call_api(
                    "link", "POST", f"/v1/takes/{take_id}/links", {}, take=take_id
                )
                if status == 201:
                    links.append((take_id, link["token"]))
            elif choice < 0.47:
                call_api("mix", "GET", f"/v1/takes/{take_id}/mix?revision={revision}", **fields)
            elif choice < 0.52 and stem:
                call_api(
                    "stem",
                    "GET",
                    f"/v1/takes/{take_id}/stems/{stem['member_id']}?revision={revision}",
                    member=stem["member_id"],
                    **fields,
                )
            elif choice < 0.62 and stem and stem["ranges"]:
                run = random.choice(stem["ranges"])
                call_api(
                    "frames",
                    "GET",
                    f"/v1/takes/{take_id}/stems/{stem['member_id']}/frames?segment={run['segment']}"
                    f"&first_frame_index={run['first_frame_index']}"
                    f"&frame_count={min(run['frame_count'], 100)}",
                    take=take_id,
                    member=stem["member_id"],
                    expected_count=min(run["frame_count"], 100),
                )
            else:
                read_take(take_id, revision)


def run_deletions():
    while not load_ended.wait(random.expovariate(0.2)):
        if len(take_ids) < 8:
            continue
        if random.random() < 0.5:
            take_id = choose_recent(take_ids)
            call_with_retries(
                "delete",
                "DELETE",
                f"/v1/takes/{take_id}",
                take=take_id,
                attempt_count=random.choice([1, 3]),
            )
            read_take(take_id)
        else:
            running = {phone.user_id for phone in phones if phone.is_running()}
            absent = [user_id for user_id in user_ids if user_id not in running]
            user_id = random.choice(absent if absent and random.random() < 0.8 else user_ids)
            takes = list_pages(
                "user_takes", f"/v1/users/{user_id}/takes", "takes", 100, user=user_id
            )
            call_with_retries(
                "erase",
                "DELETE",
                f"/v1/users/{user_id}",
                user=user_id,
                attempt_count=random.choice([1, 3]),
            )
            for take in (takes or [])[:4]:
                read_take(take["take_id"])


busy_roles, role_lock = set(), threading.Lock()


def select_targets(selector):
    if selector == "primary":
        status, body = testbed.call_api("GET", "/v1/status", timeout_s=1)
        return status == 200 and [
            max(body["nodes"], key=lambda node: node.get("load", {}).get("member_count", -1))["id"]
        ]
    if selector in ("indexer", "relay"):
        names = testbed.list_registered_coordinators()
        return names and [random.choice(names[:3]) if selector == "indexer" else names[:7][-1]]


def run_faults():
    """At most one fault per role is active, so that every quorum survives."""
    while not load_ended.wait(
        random.uniform(0.1, 1) if options.dense_faults else random.uniform(2, 7)
    ):
        role = random.choice(options.roles.split(","))
        selector, role = role, {
            "indexer": "coordinator",
            "relay": "coordinator",
            "primary": "mixer",
        }.get(role, role)
        roles = (
            {"mixer", "store", "coordinator", "etcd"}
            if role == "machine"
            else {role.removeprefix("all-").removeprefix("two-")}
        )
        with role_lock:
            if roles & busy_roles:
                continue
            busy_roles.update(roles)
        index = random.randrange(3)
        targets = (
            [f"{name}-{index}" for name in roles]
            if role == "machine"
            else testbed.list_nodes(role[4:])
            if role.startswith("all-")
            else random.sample(testbed.list_nodes(role[4:]), 2)
            if role.startswith("two-")
            else [random.choice(testbed.list_nodes(role))]
        )
        targets = select_targets(selector) or targets
        if (
            role == "machine" and options.racks
        ):  # With --racks 1, node N is in rack N % 3, and a whole rack fails.
            targets = [
                name for name in testbed.list_nodes() if int(name.split("-")[1]) % 3 == index
            ]
        action = random.choice(options.actions.split(","))
        if (action in ("wipe", "wait") and role != "store") or (
            action == "slow" and not roles <= {"etcd", "store"}
        ):
            action = "kill"
        if action == "terminate" and role == "all-mixer":
            action = "kill"
        duration_s = random.choice(
            [0.2, 0.4, 0.7, 1, 2, 3, 6]
            if options.dense_faults
            else [0.3, 1, 3, 6, 10, options.max_fault_s]
        )
        start_time, peers = time.monotonic(), None
        if action == "slow":
            targets, peers = testbed.list_nodes(min(roles)), random.choice([50, 150, 400, 1200])
            tracers = [
                subprocess.Popen(
                    [
                        "strace",
                        "-fqq",
                        "-o",
                        "/dev/null",
                        "-e",
                        "trace=fdatasync",
                        "-e",
                        f"inject=fdatasync:delay_exit={peers * 1000}",
                        "-p",
                        str(testbed.nodes[name].pid),
                    ]
                )
                for name in targets
            ]
            load_ended.wait(duration_s + 8)
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
        elif action == "wait":
            targets = random.sample(testbed.list_nodes("store"), 2)
            testbed.stop_node(targets[0])
            load_ended.wait(random.uniform(0, 3))
            testbed.restart_node(targets[1], signal.SIGKILL)
            load_ended.wait(duration_s + 5)
            testbed.start_node(targets[0])
        elif action in ("kill", "terminate", "wipe"):
            for name in targets:
                testbed.stop_node(name, signal.SIGTERM if action == "terminate" else signal.SIGKILL)
                if action == "wipe":
                    shutil.rmtree(testbed.get_data_directory(name))
            load_ended.wait(duration_s)
            for name in targets:
                testbed.start_node(name)
        elif action == "pause":
            for name in targets:
                testbed.nodes[name].send_signal(signal.SIGSTOP)
            load_ended.wait(duration_s)
            for name in targets:
                testbed.nodes[name].send_signal(signal.SIGCONT)
        else:
            peers = (
                "all"
                if action == "isolate"
                else random.choice(["", "etcd", "store", "mixer", "coordinator"])
            )
            devices = [user_id + suffix for user_id in list(user_ids) for suffix in "ab"]
            cut_id = firewall.cut_links(
                targets,
                testbed.list_nodes() + devices if peers == "all" else testbed.list_nodes(peers),
            )
            load_ended.wait(duration_s)
            firewall.restore_links(cut_id)
        testbed.record("fault", t0=start_time, action=action, targets=targets, peers=peers)
        load_ended.wait(8 if "store" in roles else 1 if options.dense_faults else 3)
        with role_lock:
            busy_roles.difference_update(roles)


def run_load():
    if options.racks:
        for role in ("mixer", "store", "coordinator"):
            for index in range(vars(options)[f"{role}s"]):
                testbed.settings[f"{role}-{index}"]["rack"] = f"rack-{index % 3}"
    testbed.start(3, options.stores, options.mixers, options.coordinators)
    cursor = testbed.api.call("GET", "/v1/events")["cursor"]
    testbed.record("start", unix_time=time.time(), options=vars(options))
    for reader, coordinator in [
        ("any0", None),
        ("any1", None),
        ("fixed0", 0),
        ("fixed-last", options.coordinators - 1),
    ]:
        start_thread(read_feed, reader, cursor, coordinator)
    threads.extend(
        start_thread(run_rooms, f"b{index}", True) for index in range(options.busy_rooms)
    )
    threads.extend(
        start_thread(run_rooms, f"q{index}", False) for index in range(options.quiet_rooms)
    )
    threads.extend(start_thread(run_short_rooms, f"c{index}") for index in range(options.creators))
    threads.extend(start_thread(run_faults) for _ in range(options.fault_threads))
    threads.extend(start_thread(run_deletions) for _ in range(options.erasures))
    for _ in range(3):
        start_thread(run_reads)
    time.sleep(options.duration_s)
    load_ended.set()
    poll_until(lambda: not any(thread.is_alive() for thread in threads), 70)
    testbed.record("load_end")
    poll_until(lambda: not any(phone.is_running() for phone in phones), 40)
    testbed.upload_spools(phones)
    testbed.record("uploads_end")
    time.sleep(10)
    poll_until(lambda: testbed.call_api("GET", "/v1/rooms")[1] == {"rooms": []}, 22, 1)
    testbed.record("final_reads")
    for room_id in room_ids:
        takes = (
            list_pages("room_takes", f"/v1/rooms/{room_id}/takes", "takes", 100, room=room_id) or []
        )
        take_ids.extend(take["take_id"] for take in takes if take["take_id"] not in take_ids)
        call_api("room", "GET", f"/v1/rooms/{room_id}", room=room_id)
    run_ended.set()
    lost_store = random.choice(testbed.list_nodes("store"))
    testbed.record(
        "fault",
        t0=time.monotonic(),
        t=time.monotonic() + 1000,
        action="kill",
        targets=[lost_store],
        peers=None,
    )
    testbed.stop_node(lost_store)
    for take_id in list(take_ids):
        api.read_final_take(take_id)
    for user_id in user_ids:
        list_pages("user_takes", f"/v1/users/{user_id}/takes", "takes", 100, user=user_id)
    list_pages("rooms", "/v1/rooms", "rooms", 100, is_final=True)
    call_api("status", "GET", "/v1/status", is_final=True)
    for coordinator in range(options.coordinators):
        read_feed(f"final{coordinator}", cursor, coordinator, True)
    testbed.record_final_state(user_ids)
    testbed.record = (
        lambda *_, **__: None
    )  # Requests that the shutdown interrupts are not part of the record.


signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
with contextlib.closing(testbed):
    run_load()
os._exit(0)
