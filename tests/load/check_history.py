"""Checks the record that run_load.py wrote against the promises. Usage: check_history.py DIRECTORY
[EXAMPLE_COUNT]

A check's name starts with its promise ids. Checks that start with "lead" are approximate, and need
a reproduction.
"""

import collections
import json
import pickle
import sys
from pathlib import Path

import numpy as np

from history import (
    Verdicts,
    decode_tones,
    expand_ranges,
    format_stamps,
    group_by,
    has_declared_hash,
    load_phone_output,
    read_records,
)

directory = Path(sys.argv[1])
example_count = int((sys.argv[2:] or [3])[0])
records = read_records(directory / "history.jsonl")
by_kind = group_by(records, lambda record: record.get("op", record["k"]))
START = by_kind["start"][0]["t"]
FINAL = by_kind["final_reads"][0]["t"]
NEVER = float("inf")
verdicts = Verdicts(START)
check, violations = verdicts.check, verdicts.violations


def list_faults(start, end, margin_s=3, roles=""):
    return [
        f"{fault['action']}:{'+'.join(fault['targets'])}/{fault['peers']}"
        f"@{fault['t0'] - START:.1f}-{fault['t'] - START:.1f}"
        for fault in by_kind["fault"]
        if fault["t0"] < end
        and fault["t"] + margin_s > start
        and any(target.startswith(roles) for target in fault["targets"])
    ]


def list_phone_faults(user_id, start, end, margin_s=3):
    return [
        f"{fault['action']}:{fault['name']}@{fault['t0'] - START:.1f}-{fault['t'] - START:.1f}"
        for fault in by_kind["phone_fault"]
        if fault["user"] == user_id and fault["t0"] < end and fault["t"] + margin_s > start
    ]


erase_starts = {
    user: min(r["t0"] for r in calls) for user, calls in group_by(by_kind["erase"], "user").items()
}
delete_starts = {
    take: min(r["t0"] for r in calls)
    for take, calls in group_by(
        [r for r in by_kind["delete"] if r["status"] in (0, 200, 504)], "take"
    ).items()
}

# Errors and latency
STATUS_BY_CODE = dict(
    invalid_argument=400,
    unauthenticated=401,
    permission_denied=403,
    not_found=404,
    conflict=409,
    rate_limited=429,
    no_capacity=503,
    unavailable=503,
    unknown_outcome=504,
    data_loss=500,
    internal=500,
)
for call in (record for record in records if record["k"] == "http"):
    faults = list_faults(call["t0"], call["t"], 8)
    if call["status"] >= 400:
        check(
            "A3 error format",
            STATUS_BY_CODE.get(call["response"].get("error", {}).get("code")) == call["status"]
            and (call["status"] not in (429, 503, 504) or call["retry_after"]),
            call,
        )
    check(
        "S16 A3 no status 500",
        call["status"] != 500,
        call["t0"],
        call["path"],
        call["response"],
        faults,
    )
    if not faults:
        check(
            "C2 L15 A1 no failure while healthy",
            call["status"] not in (-1, 0, 503, 504),
            call["t0"],
            call["path"],
            call["response"],
        )
    if call["op"] == "command" and not list_faults(
        call["t0"], call["t"], 8, f"coordinator-{call['coordinator']}"
    ):
        check("C6 answer in 3 s", call["t"] - call["t0"] < 3.3, call["t0"], call["t"], faults)
        kind = call["body"]["kind"]
        ends_capture = kind in ("remove", "leave") or (
            kind == "set_muted" and call["body"].get("flag")
        )
        needs_waiting_group = (
            ends_capture
            and call["status"] == 503
            and any(fault.startswith("wait:") for fault in list_faults(call["t0"], call["t"], 6))
        )
        if (
            not needs_waiting_group
            and not list_faults(call["t0"], call["t"], 5, "etcd")
            and len(list_faults(call["t0"], call["t"], 0, "mixer")) < 2
            and not any(
                fault.split("/")[0].count("mixer") > 1
                for fault in list_faults(call["t0"], call["t"], 25)
            )
        ):
            check(
                "C2 command in 2 s",
                call["t"] - call["t0"] < 2.1,
                call["t0"],
                call["t"],
                call["room"],
                call["status"],
                call["coordinator"],
                faults,
            )
    if call["op"] == "create" and not list_faults(
        call["t0"], call["t"], 3, f"coordinator-{call['coordinator']}"
    ):
        check("L14 admission in 1 s", call["t"] - call["t0"] < 1.1, call["t0"], call["t"], faults)


# Event feed
def get_event_key(event):
    return (
        event["room_id"],
        event["sequence"],
        event["type"],
        event.get("take_id"),
        event.get("revision"),
        event.get("command", {}).get("id"),
    )


# Two history_unverified events have the same key, so only their indexes can be compared.
unfiltered_feeds = {
    reader: [
        get_event_key(event)
        for call in calls
        if call["status"] == 200
        for event in call["response"]["events"]
    ]
    for reader, calls in group_by(by_kind["feed"], "reader").items()
}
longest_feed = max(unfiltered_feeds.values(), key=len)
for reader, keys in unfiltered_feeds.items():
    check("C14 one order of history_unverified", keys == longest_feed[: len(keys)], reader)
for call in by_kind["feed"]:
    if call["status"] == 200:
        events = call["response"]["events"]
        events[:] = [event for event in events if event["type"] != "history_unverified"]

feeds, first_seen = {}, {}
for reader, calls in group_by(by_kind["feed"], "reader").items():
    feeds[reader] = []
    for call in calls:
        check(
            "C16 cursor stays valid",
            call["status"] != 409,
            reader,
            call["t0"],
            call["coordinator"],
            call["response"],
            list_faults(call["t0"], call["t"], 10),
        )
        for event in call["response"]["events"] if call["status"] == 200 else []:
            feeds[reader].append(event)
            known = first_seen.get(get_event_key(event))
            if not known or call["t"] < known["t"]:
                first_seen[get_event_key(event)] = {**event, "t": call["t"]}
reference = [get_event_key(event) for event in max(feeds.values(), key=len)]
for reader, events in feeds.items():
    keys = [get_event_key(event) for event in events]
    check(
        "C14 one order",
        keys == reference[: len(keys)],
        reader,
        next((p for p in zip(keys, reference) if p[0] != p[1]), None),
        count=len(keys),
    )
    check(
        "C14 each event once",
        len(set(keys)) == len(keys),
        reader,
        [k for k, n in collections.Counter(keys).items() if n > 1],
        count=len(keys),
    )
feed = [first_seen[key] for key in reference]
take_events = group_by(
    [event for event in feed if "take_id" in event], lambda event: (event["take_id"], event["type"])
)
for erasure in by_kind["erase"]:
    if erasure["status"] != 200:
        continue
    for call in by_kind["feed"]:
        if call["status"] == 200 and call["t0"] > erasure["t"]:
            old = [
                e
                for e in call["response"]["events"]
                if first_seen[get_event_key(e)]["t"] < erasure["t0"]
                and first_seen[get_event_key(e)].get("command", {}).get("user_id")
                == erasure["user"]
            ]
            check(
                "P8 id erased from events",
                not any(e["command"]["user_id"] for e in old),
                erasure["user"],
                erasure["t"],
                call["t0"],
                call["coordinator"],
                count=len(old),
            )

# Rooms: replay of the feed
room_events = group_by([event for event in feed if event["type"] != "take_revised"], "room_id")
room_states, commands_by_sequence = {}, {}
for room_id, events in room_events.items():
    check(
        "C14 B9 room sequence rises",
        all(a["sequence"] <= b["sequence"] for a, b in zip(events, events[1:])),
        room_id,
        count=len(events),
    )
    check(
        "C15 created first, closed once",
        events[0]["type"] == "room_created"
        and sum(e["type"] == "room_closed" for e in events) <= 1,
        room_id,
    )
    playback, members, is_closed, states = "stopped", {}, False, {}
    timed_out_user_ids = set()
    for event in events:
        command = event.get("command")
        if command and (room_id, event["sequence"]) not in commands_by_sequence:
            commands_by_sequence[room_id, event["sequence"]] = event
            kind, user_id, members = command["kind"], command["user_id"], dict(members)
            is_legal = {
                "play": playback != "playing",
                "pause": playback == "playing",
                "stop": playback != "stopped",
                "set_song": playback == "stopped",
                "seek": True,
                "close": True,
                "join": True,
                "remove": True,
            }.get(kind, user_id in members or not user_id or "" in members)
            is_legal |= kind == "set_muted" and user_id in timed_out_user_ids
            if kind == "leave" and not int(command["id"], 16):
                timed_out_user_ids.add(user_id)
            elif kind in ("join", "remove"):
                timed_out_user_ids.discard(user_id)
            check(
                "C7 C8 legal transition",
                is_legal and (not is_closed or kind == "join"),
                room_id,
                event["sequence"],
                kind,
                playback,
            )
            playback = {
                "play": "playing",
                "pause": "paused",
                "stop": "stopped",
                "close": "stopped",
            }.get(kind, playback)
            is_closed |= kind == "close"
            if kind == "join":
                members.setdefault(user_id, {"is_ready": False})
            elif kind in ("leave", "remove"):
                members.pop(user_id, None)
            elif kind == "set_song":
                members = {user: {**member, "is_ready": False} for user, member in members.items()}
            elif kind in ("set_ready", "set_muted", "set_gain") and user_id in members:
                field = {"set_ready": "is_ready", "set_muted": "is_muted", "set_gain": "gain_db"}[
                    kind
                ]
                members[user_id] = {
                    **members[user_id],
                    field: command["gain_db" if kind == "set_gain" else "flag"],
                }
        states[event["sequence"]] = playback, members, is_closed
    room_states[room_id] = states

applied = group_by(
    [e for e in commands_by_sequence.values() if int(e["command"]["id"], 16)],
    lambda event: event["command"]["id"],
)
for command_id, events in applied.items():
    check(
        "C1 C5 applied at most once",
        len(events) == 1,
        events[0]["room_id"],
        [e["sequence"] for e in events],
        events[0]["command"],
    )
acknowledged = collections.defaultdict(list)
for command_id, calls in group_by(by_kind["command"], lambda call: call["body"]["id"]).items():
    calls.sort(key=lambda call: call["t"])
    successes = [call for call in calls if call["status"] == 200]
    summary = (
        calls[0]["room"],
        calls[0]["body"],
        [(round(c["t0"] - START, 3), round(c["t"] - START, 3), c["status"]) for c in calls],
        list_faults(calls[0]["t0"], calls[-1]["t"]),
    )
    if successes:
        sequence = successes[0]["response"]["sequence"]
        check(
            "C1 acknowledged is applied at its sequence",
            [e["sequence"] for e in applied.get(command_id, [])] == [sequence],
            *summary,
        )
        acknowledged[calls[0]["room"]].append(
            (min(call["t0"] for call in calls), successes[0]["t"], sequence, successes[0])
        )
        for call in successes[1:]:
            check(
                "C4 C5 retry returns the first event",
                call["response"] == successes[0]["response"],
                *summary,
                call["response"],
                successes[0]["response"],
            )
        for call in calls:
            if call["t0"] > successes[0]["t"]:
                check(
                    "C5 retry of an applied command is not rejected",
                    call["status"] not in (400, 403, 409),
                    *summary,
                    call["response"],
                )
    if all(call["status"] in (-1, 400, 403, 404, 409, 429, 503) for call in calls):
        check(
            "C1 A3 rejected or unavailable is never applied",
            command_id not in applied,
            *summary,
            calls[0]["response"],
        )
    elif any(call["status"] in (400, 403, 409) for call in calls):
        check(
            "C1 C5 rejected once is never applied",
            command_id not in applied,
            *summary,
            [c["response"] for c in calls if c["status"] >= 400][:2],
        )
for room_id, commands in acknowledged.items():
    for start_time, _, sequence, call in commands:
        check(
            "C1 real-time order",
            all(other[2] < sequence for other in commands if other[1] < start_time),
            room_id,
            sequence,
        )
        kind, event = call["body"]["kind"], call["response"]
        if call["issuer"] and room_id in room_states:
            states = room_states[room_id]
            members = states[max(s for s in states if s < sequence)][1]
            check(
                "P2 ticket needs a seat",
                call["issuer"] in members or "" in members,
                room_id,
                sequence,
            )
            check(
                "P5 roles",
                call["role"] == "host"
                or (
                    call["body"].get("user_id", call["issuer"]) == call["issuer"]
                    and (call["role"] == "singer" or "user_id" in call["body"])
                ),
                room_id,
                sequence,
            )
room_views = [(call, call["response"]) for call in by_kind["room"] if call["status"] == 200]
room_views += [(listing, room) for listing in by_kind["rooms"] for room in listing["items"]]
for call, room in room_views:
    states = room_states.get(room["room_id"])
    if not check("C14 room is in the feed", states, room["room_id"]):
        continue
    playback, members, is_closed = states[max(s for s in states if s <= room["sequence"])]
    if "" not in members and not set(members) & set(erase_starts):
        check(
            "B9 A7 room state equals the replay",
            (playback, is_closed, set(members))
            == (room["playback"], room["is_closed"], {m["user_id"] for m in room["members"]})
            and all(
                m[field] == value
                for m in room["members"]
                for field, value in members[m["user_id"]].items()
            ),
            room["room_id"],
            room["sequence"],
        )
    check("C10 seats", len(room["members"]) <= room["settings"]["seat_count"], room["room_id"])
    check(
        "A7 measured fields",
        ("frame_index" in room) == (call["k"] == "http" and room["is_reachable"]),
        room["room_id"],
        call["t"],
    )
    if call["k"] == "http":
        newest = max((c[2] for c in acknowledged[room["room_id"]] if c[1] < call["t0"]), default=0)
        check(
            "A1 A7 C1 room read is not older than an acknowledged command",
            room["sequence"] >= newest,
            room["room_id"],
            call["t0"],
            room["sequence"],
            newest,
            call["coordinator"],
            room["primary"],
            room["is_reachable"],
            list_faults(call["t0"], call["t"]),
        )
    for member in room["members"]:
        mutes = [
            e
            for e in room_events[room["room_id"]]
            if e["sequence"] <= room["sequence"]
            and e.get("command", {}).get("kind") == "set_muted"
            and e["command"]["user_id"] == member["user_id"]
        ]
        if (
            mutes
            and mutes[-1]["command"]["flag"]
            and any(
                c[2] == mutes[-1]["sequence"] and c[3]["response"].get("is_imposed")
                for c in acknowledged[room["room_id"]]
            )
        ):
            check(
                "P7 imposed mute lasts",
                member["is_muted"],
                room["room_id"],
                room["sequence"],
                member["user_id"],
            )
returned_rooms = set()
for key, calls in group_by(
    by_kind["create"], lambda call: call["headers"]["Idempotency-Key"]
).items():
    rooms = {call["response"]["room_id"] for call in calls if call["status"] == 201}
    returned_rooms |= rooms
    check("A4 one room per key", len(rooms) <= 1, key, rooms, count=len(calls))
close_times = {
    room: min((e["t"] for e in events if e["type"] == "room_closed"), default=NEVER)
    for room, events in room_events.items()
}
close_starts = {
    room: min((c["t0"] for c in calls if c["body"]["kind"] == "close"), default=NEVER)
    for room, calls in group_by(by_kind["command"], "room").items()
}
for room_id, events in room_events.items():
    if room_id not in returned_rooms:
        check(
            "A5 refused room is closed",
            close_times[room_id] < events[0]["t"] + 60,
            room_id,
            events[0]["t"],
            list_faults(events[0]["t"] - 1, events[0]["t"]),
        )
    else:
        check(
            "B11 A5 returned room is not evicted",
            close_times[room_id] >= min(close_starts.get(room_id, NEVER), events[0]["t"] + 118),
            room_id,
            close_times[room_id],
        )
for call in by_kind["room"] + by_kind["command"] + by_kind["ticket"]:
    check(
        "A1 open room is found",
        call["status"] != 404 or close_starts.get(call["room"], NEVER) < call["t"],
        call["t0"],
        call["path"],
    )
for listing in by_kind["rooms"]:
    ids = [room["room_id"] for room in listing["items"]]
    expected = {
        c["response"]["room_id"]
        for c in by_kind["create"]
        if c["status"] == 201
        and c["t"] < listing["t0"] - 1
        and min(
            close_starts.get(c["response"]["room_id"], NEVER),
            close_times.get(c["response"]["room_id"], NEVER) - 1,
        )
        > listing["t"]
    }
    check(
        "A6 room list sorted and complete",
        ids == sorted(set(ids)) and expected <= set(ids),
        listing["t0"],
        expected - set(ids),
        list_faults(listing["t0"], listing["t"]),
    )
    if listing.get("is_final"):
        check("C12 S2 closed rooms end", not set(ids) & returned_rooms, ids)
statuses = [call for call in by_kind["status"] if call["status"] == 200]
counted_statuses = [call for call in statuses if "takeover_count" in call["response"]]
for call in counted_statuses:
    highest = max(
        (
            c["response"]["takeover_count"]
            for c in counted_statuses
            if c["t"] < call["t0"] and c["coordinator"] == call["coordinator"]
        ),
        default=0,
    )
    check(
        "O9 takeover_count never falls",
        call["response"]["takeover_count"] >= highest,
        call["t0"],
        call["coordinator"],
        call["response"]["takeover_count"],
        highest,
        list_faults(call["t0"], call["t"], 10),
    )
for call in statuses:
    if not list_faults(call["t0"], call["t"], 25):
        check("O9 takeover_count is known after faults", "takeover_count" in call["response"])
        check(
            "O8 O10 nodes are up after faults",
            all(n["state"] == "up" for n in call["response"]["nodes"]),
            call["t0"],
            [(n["id"], n["state"]) for n in call["response"]["nodes"] if n["state"] != "up"],
        )
for fault in (f for f in by_kind["fault"] if f["action"] in ("kill", "wipe", "pause")):
    for call in (
        c
        for c in statuses
        if fault["t0"] + 3 < c["t0"] and c["t"] < fault["t"] - 0.5 and not c["response"]["is_stale"]
    ):
        node_states = {node["id"]: node["state"] for node in call["response"]["nodes"]}
        for name in (target for target in fault["targets"] if not target.startswith("etcd")):
            is_down_due = call["t0"] > fault["t0"] + 8 and not list_faults(
                fault["t0"], call["t"], 0, "etcd"
            )
            check(
                "O8 silent node is unreachable, then down",
                node_states.get(name) in (["down"] if is_down_due else ["unreachable", "down"]),
                call["t0"],
                name,
                node_states.get(name),
                list_faults(call["t0"], call["t"]),
            )
for call, room in room_views:
    check(
        "L9 room has distinct mixers",
        len({room["primary"], *room["standbys"]}) == 1 + len(room["standbys"]),
        room["room_id"],
        call["t"],
    )
    if not room["is_closed"] and not list_faults(call["t0"], call["t"], 8, ("mixer", "etcd")):
        check(
            "L9 room has two standbys",
            len(room["standbys"]) == 2,
            room["room_id"],
            call["t"],
            room["standbys"],
        )
    if (
        by_kind["start"][0]["options"].get("racks")
        and not room["is_closed"]
        and not list_faults(call["t0"], call["t"], 4, ("mixer", "etcd"))
    ):
        primary_rack, *standby_racks = (
            int(name.split("-")[1]) % 3 for name in [room["primary"], *room["standbys"]]
        )
        check(
            "L17 standbys are outside the primary's rack",
            primary_rack not in standby_racks,
            room["room_id"],
            call["t"],
            room["primary"],
            room["standbys"],
        )
check("no node exits by itself", not by_kind["node_exit"], by_kind["node_exit"])

# Takes
take_calls = group_by(by_kind["take"], "take")
final_takes = {
    call["take"]: call["response"]
    for call in by_kind["take"]
    if call.get("is_final") and call["status"] == 200
}
finish_times = {
    take_id: events[0]["t"]
    for (take_id, kind), events in take_events.items()
    if kind == "take_finished"
}
take_users = collections.defaultdict(dict)
for call in by_kind["take"]:
    for participant in (
        call["response"]["description"]["participants"] if call["status"] == 200 else []
    ):
        take_users[call["take"]][participant["member_id"]] = participant["user_id"]


def get_gone_time(take_id):
    return min(
        [c["t"] for c in by_kind["delete"] if c["take"] == take_id and c["status"] == 200] + [NEVER]
    )


def list_erased_users(take_id, time):
    return {
        e["user"]
        for e in by_kind["erase"]
        if e["status"] == 200
        and e["t"] < time
        and (
            finish_times.get(take_id, NEVER) < e["t0"]
            or (
                e["response"]["is_complete"]
                and any(
                    c["t"] < e["t0"] and e["user"] + '"' in json.dumps(c["response"])
                    for c in take_calls[take_id]
                )
            )
        )
    }


for take_id, calls in take_calls.items():
    reads = [
        call for call in calls if call["status"] == 200 and call["response"]["state"] == "finished"
    ]
    for call in calls:
        context = (
            take_id,
            call["t0"],
            call["revision"],
            call["status"],
            f"coordinator-{call['coordinator']}",
            list_faults(call["t0"], call["t"], 6),
        )
        if call["status"] == 404:
            check(
                "S10 S15 S21 C15 take is found",
                delete_starts.get(take_id, NEVER) < call["t"],
                *context,
                call["response"],
            )
            check(
                "S9 S22 deleted take does not return",
                not any(read["t0"] > call["t"] for read in reads),
                *context,
            )
        if get_gone_time(take_id) < call["t0"]:
            check("S9 S22 deleted take does not return", call["status"] != 200, *context)
        if call["status"] != 200:
            continue
        check("S10 S15 S21 C15 take is found", True)
        take = call["response"]
        announced = [
            e
            for kind in ("take_finished", "take_revised")
            for e in take_events.get((take_id, kind), [])
            if e["t"] <= call["t0"]
        ]
        if announced:
            check(
                "C15 announced revision is readable",
                take["state"] == "finished"
                and (
                    call["revision"]
                    or take["revision"] >= max(e.get("revision", 1) for e in announced)
                ),
                *context,
                take["state"],
                take["revision"],
            )
        earlier = [read["response"] for read in reads if read["t"] < call["t0"]]
        if earlier and not call["revision"]:
            check(
                "S9 newest never goes back",
                take["revision"] >= max(t["revision"] for t in earlier)
                and take["manifest_revision"] >= max(t["manifest_revision"] for t in earlier),
                *context,
                take["state"],
                take["revision"],
            )
        if take["state"] != "finished":
            continue
        for user_id in list_erased_users(take_id, call["t0"]) & set(take_users[take_id].values()):
            check(
                "P8 P9 S22 erased user is in no revision",
                user_id + '"' not in json.dumps(take)
                and all(
                    take_users[take_id].get(stem["member_id"]) != user_id for stem in take["stems"]
                ),
                *context,
                user_id,
            )
        first = next(read for read in reads if read["response"]["revision"] == take["revision"])
        if first is not call:

            def drop_erased(view):
                def is_kept(entry):
                    return erase_starts.get(
                        take_users[take_id].get(entry["member_id"]), NEVER
                    ) > max(call["t"], first["t"])

                return (
                    list(filter(is_kept, view["stems"])),
                    list(filter(is_kept, view["description"]["participants"])),
                    view["description"]["segments"],
                )

            check(
                "S8 P8 reads of one revision are identical",
                drop_erased(take) == drop_erased(first["response"])
                and (
                    take["manifest_revision"] != first["response"]["manifest_revision"]
                    or take == first["response"]
                ),
                *context,
            )
for operation in ("mix", "stem", "frames"):
    for path, calls in group_by(by_kind[operation], "path").items():
        for call in calls:
            users = take_users[call["take"]]
            if delete_starts.get(call["take"], NEVER) < call["t"] or any(
                erase_starts.get(user, NEVER) < call["t"] for user in users.values()
            ):
                continue
            check(
                "S10 A8 download is found",
                call["status"] not in (404, 409, 400),
                path,
                call["t0"],
                call["response"],
                list_faults(call["t0"], call["t"]),
            )
            if call["status"] == 200 and operation == "frames":
                check(
                    "A8 range read",
                    call["response"]["count"] == call["expected_count"]
                    and call["response"]["members"] == [call["member"]],
                    path,
                )
            elif call["status"] == 200:
                lengths = {
                    c["response"]["frame_count"]
                    for c in take_calls[call["take"]]
                    if c["status"] == 200 and c["response"]["revision"] == call["revision"]
                }
                check(
                    "A9 A10 WAV length and bytes",
                    (not lengths or (call["response"]["size"] - 44) / 1920 in lengths)
                    and call["response"]
                    == next(c for c in calls if c["status"] == 200)["response"],
                    path,
                    call["response"],
                    lengths,
                )
for call in by_kind["link_take"]:
    if call["status"] == 200:
        check(
            "A20 P4 link",
            get_gone_time(call["take"]) > call["t0"]
            and not any(p["user_id"] for p in call["response"]["description"]["participants"]),
            call["take"],
        )
for listing in by_kind["room_takes"]:
    ids = [take["take_id"] for take in listing["items"]]
    numbers = [int(take_id.split("-")[1]) for take_id in ids]
    expected = {
        e["take_id"]
        for e in room_events[listing["room"]]
        if e["type"] == "take_started"
        and e["t"] < listing["t0"]
        and delete_starts.get(e["take_id"], NEVER) > listing["t"]
    }
    check(
        "A6 C12 room's takes ordered and complete",
        numbers == sorted(set(numbers)) and expected <= set(ids),
        listing["t0"],
        listing["t"],
        listing["limit"],
        numbers,
        expected - set(ids),
        list_faults(listing["t0"], listing["t"]),
    )
    check(
        "S9 lists have no deleted take",
        all(get_gone_time(take_id) > listing["t0"] for take_id in ids),
        listing["room"],
        listing["t0"],
    )
for listing in by_kind["user_takes"]:
    ids, user_id = [take["take_id"] for take in listing["items"]], listing["user"]
    times = [take["started_unix_ms"] for take in listing["items"]]
    expected = {
        t
        for t, users in take_users.items()
        if user_id in users.values()
        and finish_times.get(t, NEVER) < listing["t0"]
        and min(delete_starts.get(t, NEVER), erase_starts.get(user_id, NEVER)) > listing["t"]
    }
    check(
        "A6 user's takes ordered and complete",
        times == sorted(times, reverse=True) and len(set(ids)) == len(ids) and expected <= set(ids),
        user_id,
        listing["t0"],
        listing["limit"],
        expected - set(ids),
        list_faults(listing["t0"], listing["t"]),
    )
    check(
        "S9 P8 user's list has no deleted or erased take",
        all(
            get_gone_time(t) > listing["t0"] and user_id not in list_erased_users(t, listing["t0"])
            for t in ids
        ),
        user_id,
        listing["t0"],
    )

for erasure in (call for call in by_kind["erase"] if call["status"] == 200):
    events = [
        e
        for e in feed
        if e.get("command", {}).get("user_id") == erasure["user"]
        and e["type"] != "member_changed"
        and e["t"] < erasure["t"] + 3
    ]
    has_seat = (
        events
        and events[-1]["type"] == "member_joined"
        and events[-1]["t"] < erasure["t0"]
        and close_starts.get(events[-1]["room_id"], NEVER) > erasure["t"]
    )
    is_in_open_take = any(
        c["t0"] > erasure["t"]
        and c["status"] == 200
        and c["response"]["state"] != "finished"
        and erasure["user"] + '"' in json.dumps(c["response"])
        and any(
            o["t"] < erasure["t0"] and erasure["user"] + '"' in json.dumps(o["response"])
            for o in take_calls[c["take"]]
        )
        for c in by_kind["take"]
    )
    check(
        "P9 erasure is incomplete with a seat or open take",
        not (erasure["response"]["is_complete"] and (has_seat or is_in_open_take)),
        erasure["user"],
        erasure["t0"],
    )
    if (
        erasure["response"]["is_complete"]
        and by_kind["disk_scan"]
        and not any(
            e["type"] == "member_joined"
            and e["t"] > erasure["t0"]
            and e["command"]["user_id"] in ("", erasure["user"])
            for e in feed
        )
    ):
        paths = [scan["path"] for scan in by_kind["disk_scan"] if erasure["user"] in scan["users"]]
        check(
            "S23 P8 erased id is on no store's disk",
            not paths,
            erasure["user"],
            erasure["t"],
            paths,
            list_faults(erasure["t0"] - 10, erasure["t"] + 10, roles="store"),
        )

# Phones
KINDS = dict(
    enumerate(
        "none play pause seek stop join leave remove close "
        "set_song set_ready set_muted set_gain".split()
    )
)
phones = by_kind["phone"]
exit_codes = {record["name"]: record["code"] for record in by_kind["phone_exit"]}
for phone in phones:
    load_phone_output(directory, phone)
    log = phone["log"]
    if phone["is_upload"]:
        check(
            "K4 S1 upload finishes",
            phone["last"].get("result") in (0, 10),
            phone["name"],
            phone["last"],
        )
        continue
    room_id, previous = phone["room"], None
    check(
        "K6 K7 session ends",
        exit_codes.get(phone["name"]) in (0, -9),
        phone["name"],
        room_id,
        exit_codes.get(phone["name"]),
        phone["last"],
    )
    if phone["end"]:
        check(
            "K3 K6 result of ENDED",
            phone["end"]["result"] != 0 or phone["last"]["abandoned"] == 0,
            phone["name"],
        )
    for event in log["event"]:
        if event["type"] == 1:
            known = commands_by_sequence.get((room_id, event["sequence"]))
            check(
                "B9 K14 members apply the one order",
                known
                and known["command"]["kind"] == KINDS[event["command"]]
                and known["command"]["user_id"] in ("", event["user"]),
                phone["name"],
                event,
                known,
            )
            check(
                "B9 K14 contiguous",
                previous is not None
                and previous < event["sequence"]
                and not any(
                    (room_id, s) in commands_by_sequence
                    for s in range(previous + 1, event["sequence"])
                ),
                phone["name"],
                previous,
                event["sequence"],
            )
            if (
                known
                and not list_phone_faults(phone["user"], known["t"], event["t"], 5)
                and not list_faults(known["t"], event["t"], 15, "mixer")
            ):
                check(
                    "C2 members apply in 1 s",
                    event["t"] < known["t"] + 1,
                    phone["name"],
                    event["sequence"],
                    known["t"],
                    event["t"],
                )
        elif event["type"] == 0:
            check(
                "B9 no rollback",
                event["sequence"] >= (previous or 0),
                phone["name"],
                room_id,
                previous,
                event["sequence"],
                event["t"],
            )
        previous = event["sequence"] if event["type"] < 2 else previous
    for call in log["call"]:
        if call["kind"] in ("seek", "set_gain"):
            matches = [
                e
                for (room, _), e in commands_by_sequence.items()
                if room == room_id
                and e["command"]["kind"] == call["kind"]
                and call["t0"] < e["t"] < call["t"] + 25
                and round(e["command"]["frame_index"] + e["command"]["gain_db"] * 1024)
                == call["argument"]
                and not any(c["body"]["id"] == e["command"]["id"] for c in by_kind["command"])
            ]
            check(
                "K13 C1 library result",
                len(matches) in {0: [1], 9: [0, 1]}.get(call["result"], [0]),
                phone["name"],
                call,
                len(matches),
            )
for key, events in group_by(
    [
        {**e, "room": p["room"]}
        for p in phones
        for e in p["log"]["event"]
        if e["type"] == 1 and e["command"] <= 4
    ],
    lambda e: (e["room"], e["sequence"]),
).items():
    positions = {(event["left"], event["entered"]) for event in events}
    segments = [
        c[3]["response"]["segment"]
        for c in acknowledged[key[0]]
        if c[2] == key[1] and "segment" in c[3]["response"]
    ]
    is_correct = len(positions) == 1 and all(
        s == segments[0] and s["left_frame_index"] * 960 == events[0]["left"] for s in segments
    )
    for take in (take["description"] for t, take in final_takes.items() if t.startswith(key[0])):
        # A take ends with its song, even if a fault delayed a command past that end.
        song_end = take["song"]["frame_count"] or NEVER
        for segment in (s for s in take["segments"] if s["sequence"] == key[1]):
            expected = dict(segments[0] if segments else segment)
            expected["left_frame_index"] = min(events[0]["left"] / 960, song_end)
            expected["start_frame_index"] = min(expected["start_frame_index"], song_end)
            if events[0]["left"] / 960 > song_end and not segment["take_number"]:
                expected["start_tick"] = min(expected["start_tick"], segment["start_tick"])
            is_correct &= segment == expected
            segments.append(segment)
    check(
        "B10 C4 one position",
        is_correct,
        key,
        positions,
        segments,
        count=len(events),
    )

# Frames
user_phones = group_by(phones, "user")
stored_counts = collections.Counter()
for take_id, take in final_takes.items():
    stops = take_events.get((take_id, "take_stopped"), [])
    if not check(
        "S2 take finishes",
        take["state"] == "finished",
        take_id,
        take["state"],
        stops and stops[0]["t"],
    ):
        continue
    description, users = take["description"], take_users[take_id]
    check(
        "C15 take events",
        [
            len(take_events.get((take_id, kind), []))
            for kind in ("take_started", "take_stopped", "take_finished")
        ]
        == [1, 1, 1],
        take_id,
    )
    check(
        "S7 C15 one take_revised per revision",
        [e["revision"] for e in take_events.get((take_id, "take_revised"), [])][
            : take["revision"] - 1
        ]
        == list(range(2, take["revision"] + 1)),
        take_id,
        take["revision"],
        [e["revision"] for e in take_events.get((take_id, "take_revised"), [])],
        count=take["revision"] - 1,
    )
    if stops and take_id in finish_times:
        check(
            "S2 finished in 30 s",
            finish_times[take_id] < stops[0]["t"] + 31,
            take_id,
            stops[0]["t"],
            finish_times[take_id],
            list_faults(stops[0]["t"], finish_times[take_id]),
            [
                f
                for user in users.values()
                for f in list_phone_faults(user, stops[0]["t"], finish_times[take_id])
            ],
        )
    revisions = pickle.loads((directory / f"take-{take_id}.pickle").read_bytes())
    check("B2 S10 every revision is read", len(revisions) == take["revision"], take_id)
    segments = description["segments"]
    origin = (
        description["started_unix_ms"] / 1000
        - by_kind["start"][0]["unix_time"]
        + START
        - segments[0]["start_tick"] * 0.02
    )
    played = {
        (a["sequence"], a["start_frame_index"] + i): origin + (a["start_tick"] + i) * 0.02
        for a, b in zip(segments, segments[1:])
        if a["take_number"]
        for i in range(b["start_tick"] - a["start_tick"])
    }
    song_end = description["song"]["frame_count"] or NEVER
    played_in_song = {(segment, index) for segment, index in played if index < song_end}
    if description["song"]["frame_count"]:
        # A seek that takes effect after the song's end keeps its tick, which dates its frames.
        end_index = max(
            [segment["left_frame_index"] for segment in segments]
            + [index + 1 for stem in take["stems"] for _, index in expand_ranges(stem["ranges"])]
            + [
                a["start_frame_index"] + b["start_tick"] - a["start_tick"]
                for a, b in zip(segments, segments[1:])
                if a["take_number"] and not b["take_number"]
            ]
        )
        check(
            "C8 take stops at frame_count",
            end_index <= song_end,
            take_id,
            end_index,
            description["song"]["frame_count"],
            segments[-2]["start_frame_index"],
            stops and list_faults(stops[0]["t"] - 1, stops[0]["t"]),
        )
    for a, b in zip(segments, segments[1:]):
        is_seek = any(
            commands_by_sequence.get((description["room_id"], s), {}).get("type")
            == "position_changed"
            for s in range(a["sequence"], b["sequence"])
        )
        if not a["take_number"] and not is_seek:
            check(
                "C7 play resumes at the position left",
                b["start_frame_index"] == a["left_frame_index"],
                take_id,
            )
    for phone in (
        p for p in phones if p.get("room") == description["room_id"] and len(p["blocks"])
    ):
        told_times = {e["sequence"]: e["t"] for e in phone["log"]["event"] if e["type"] == 1}
        for a, b in zip(segments, segments[1:]):
            start, end = origin + a["start_tick"] * 0.02, origin + b["start_tick"] * 0.02
            if a["sequence"] not in told_times or list_phone_faults(
                phone["user"], start - 5, end, 5
            ):
                continue
            notice_s = start - told_times[a["sequence"]]
            check(
                "B10 C4 announced 0 to 1 s ahead",
                0 < notice_s < 1.02,
                take_id,
                a["sequence"],
                phone["name"],
                start,
                f"{notice_s:.2f}",
                list_faults(start - 2, start),
            )
            blocks = phone["blocks"][
                slice(
                    *np.searchsorted(
                        phone["blocks"]["t"],
                        [
                            max(start, told_times[a["sequence"]]) + 0.6,
                            min(end, phone["blocks"]["t"][-1]) - 0.6,
                        ],
                    )
                )
            ]
            if a["take_number"] and len(blocks) > 1:
                errors = blocks["position"] / 48000 - (
                    a["start_frame_index"] * 0.02 + blocks["t"] - start
                )
                check(
                    "B10 K15 backing track follows the room",
                    abs(np.median(errors)) < 0.45,
                    take_id,
                    a["sequence"],
                    phone["name"],
                    f"{np.median(errors):.2f}",
                    count=len(blocks),
                )
                check(
                    "B6 backing position increases within a segment",
                    np.all(np.diff(blocks["position"]) >= 0),
                    take_id,
                    a["sequence"],
                    phone["name"],
                    start,
                    np.diff(blocks["position"]).min(),
                    list_faults(start, end),
                    count=len(blocks),
                )
    previous_frames = set()
    for revision, (view, frames) in revisions.items():
        keys = [frame[:3] for frame in frames]
        check(
            "B3 A8 frames once and in order",
            keys == sorted(set(keys)),
            take_id,
            revision,
            count=len(keys),
        )
        check(
            "S7 S8 revision has the previous one",
            previous_frames <= set(frames),
            take_id,
            revision,
            count=len(previous_frames),
        )
        previous_frames, by_member = set(frames), group_by(frames, lambda frame: frame[0])
        participants = {p["member_id"]: p for p in view["description"]["participants"]}
        check(
            "C11 one stem per user",
            len({p["user_id"] for p in participants.values()})
            == len(participants)
            == len(view["stems"]),
            take_id,
            revision,
        )
        for stem in view["stems"]:
            participant, own = participants[stem["member_id"]], by_member[stem["member_id"]]
            user_id, stored = participant["user_id"], {frame[1:3] for frame in own}
            declared = expand_ranges(
                run for d in participant["declarations"] for run in d["ranges"]
            )
            is_declared = all(d["version"] for d in participant["declarations"])
            missed_count = sum(
                d["unplayed_frame_count"] + d.get("missed_frame_count", 0)
                for d in participant["declarations"]
            )
            context = take_id, f"revision {revision}", user_id
            check(
                "S6 ranges, holes, missing",
                stored == expand_ranges(stem["ranges"])
                and len(stored) == stem["frame_count"]
                and played_in_song - stored == expand_ranges(stem["holes"])
                and declared - stored == expand_ranges(stem["missing_ranges"])
                and is_declared != ("undeclared_from" in stem),
                *context,
            )
            check(
                "S5 is_complete",
                participant["is_complete"]
                == (is_declared and declared <= stored and missed_count == 0),
                *context,
                participant["declarations"],
                participant["windows"],
            )
            if participant["is_complete"]:
                check(
                    "B2 B3 frames have the declared hash",
                    has_declared_hash(participant["declarations"], own),
                    *context,
                    count=len(declared),
                )
            user_faults = list_phone_faults(
                user_id, min(played.values()) - 65, finish_times.get(take_id, NEVER)
            )
            if revision == 1 and not user_faults:
                newest = next(s for s in take["stems"] if s["member_id"] == stem["member_id"])
                check(
                    "S3 first revision has connected members' frames",
                    newest["frame_count"] == stem["frame_count"],
                    *context,
                    stem["frame_count"],
                    newest["frame_count"],
                    stops and stops[0]["t"],
                    list_faults(max(played.values()), finish_times.get(take_id, NEVER)),
                )
            if revision != take["revision"]:
                continue
            stored_counts[user_id] += len(stored)
            if user_id not in erase_starts:
                has_missed_take = any(
                    f["user"] == user_id
                    and f["action"] in ("offline", "suspend")
                    and f["t0"] < min(played.values()) < f["t"] + 1
                    for f in by_kind["phone_fault"]
                )
                # A suspended app has no microphone, and declares the frames that it missed.
                was_suspended = any(
                    f["user"] == user_id
                    and f["action"] == "suspend"
                    and f["t0"] < max(played.values()) + 1
                    and f["t"] > min(played.values()) - 1
                    for f in by_kind["phone_fault"]
                )
                check(
                    "K25 S5 take that began while offline is declared"
                    if has_missed_take
                    else "S1 S5 stem is complete at the end",
                    participant["is_complete"]
                    or (was_suspended and missed_count > 0 and is_declared and declared <= stored),
                    *context,
                    [(d["instance_id"][:4], d["version"]) for d in participant["declarations"]],
                    format_stamps(declared - stored),
                    min(played.values()),
                    max(played.values()),
                    user_faults,
                )
            if own:
                tones = decode_tones([frame[3] for frame in own])
                slot = user_phones[user_id][0]["slot"]
                check(
                    "B3 A9 stem has one voice",
                    np.all((tones < 0) | (tones // 4 == slot)),
                    *context,
                    count=len(own),
                )
                wrong = [
                    f[1:3] for f, tone in zip(own, tones) if tone >= 0 and tone % 4 != f[2] % 4
                ]
                check(
                    "B3 B4 audio is at its stamp",
                    len(wrong) < 4,
                    *context,
                    format_stamps(wrong),
                    count=len(own),
                )
            events = [
                e
                for e in room_events[description["room_id"]]
                if e.get("command", {}).get("user_id") == user_id
                and e["command"]["kind"] in ("set_muted", "leave", "remove", "join")
            ]
            for index, event in enumerate(events):
                if event["command"]["kind"] == "set_muted" and event["command"]["flag"]:
                    end = next(
                        (
                            e
                            for e in events[index + 1:]
                            if e["command"]["kind"] != "join"
                            and not (e["command"]["kind"] == "set_muted" and e["command"]["flag"])
                        ),
                        {"t": NEVER},
                    )
                    muted = {
                        stamp
                        for stamp, time in played.items()
                        if event["t"] + 1.5 < time < end["t"] - 1
                    }
                    if not list_faults(end["t"] - 1, end["t"], 4, ("coordinator", "etcd")):
                        check(
                            "C9 muted member is not saved",
                            not muted & stored,
                            *context,
                            format_stamps(muted & stored),
                            event["t"],
                            end["t"],
                            user_faults,
                            count=len(muted),
                        )
            # Positions that a phone played while its own events showed it seated and unmuted.
            for phone in user_phones[user_id]:
                if (
                    phone["is_upload"]
                    or phone["role"] == "listener"
                    or not len(phone["blocks"])
                    or user_id in erase_starts
                ):
                    continue
                blocks, lost, case_count = phone["blocks"], set(), 0
                end_time = min(
                    [c["t0"] for c in phone["log"]["call"] if c["kind"] == "leave_room"]
                    + [blocks["t"][-1] - 1]
                    + [p["t"] for p in user_phones[user_id] if p["t"] > phone["t"]]
                    + [
                        c["t0"]
                        for c in by_kind["command"]
                        if c["body"]["kind"] in ("leave", "remove")
                        and c["body"]["user_id"] == user_id
                        and c["t"] > phone["t"] - 5
                    ]
                )
                mutes = [e for e in events if e["command"]["kind"] == "set_muted"]
                own_times = {e["sequence"]: e["t"] for e in phone["log"]["event"] if e["type"] == 1}

                def get_times(e):
                    return (
                        e["t"],
                        own_times.get(
                            e["sequence"],
                            next(
                                (
                                    j["t"]
                                    for j in phone["log"]["event"]
                                    if j["type"] == 0 and j["sequence"] >= e["sequence"]
                                ),
                                NEVER,
                            ),
                        ),
                    )

                muted_periods = [
                    (min(get_times(a)) - 0.5, max(get_times(b)) + 0.5 if b else NEVER)
                    for a, b in zip(mutes, mutes[1:] + [None])
                    if a["command"]["flag"]
                ]
                for stamp, time in played.items():
                    if (
                        stamp[1] < (description["song"]["frame_count"] or NEVER)
                        and min([e["t"] for e in phone["log"]["event"][:1]] + [NEVER]) + 2.5
                        < time
                        < end_time - 0.3
                        and not any(a < time < b for a, b in muted_periods)
                    ):
                        case_count += 1
                        if stamp not in stored:
                            near = blocks[
                                slice(*np.searchsorted(blocks["t"], [time - 0.4, time + 0.4]))
                            ]
                            if (
                                len(near) > 76
                                and not near["is_muted"].any()
                                and np.sum(near["position"] // 960 == stamp[1]) >= 2
                                and any(
                                    e["sequence"] >= stamp[0] and e["t"] < time - 0.1
                                    for e in phone["log"]["event"]
                                )
                            ):
                                lost.add(stamp)
                check(
                    "lead S1 played positions are stored",
                    len(lost) < 10,
                    *context,
                    phone["name"],
                    format_stamps(lost),
                    lost and min(played[s] for s in lost),
                    user_faults,
                    count=case_count,
                )
for user_id, runs in user_phones.items():
    room_id = runs[0].get("room")
    if user_id not in erase_starts and not any(
        t.startswith(room_id) and (user_id in take_users[t].values() or not take_users[t])
        for t in delete_starts
    ):
        saved_count = sum(run["last"]["saved"] for run in runs)
        kill_count = sum(not run["is_upload"] and not run["end"] for run in runs)
        # Unlike the next check, this holds whatever was still unacknowledged at the end.
        check(
            "B2 stored count is at least the saved count",
            kill_count or saved_count <= stored_counts[user_id],
            user_id,
            saved_count,
            stored_counts[user_id],
            count=0 if kill_count else saved_count,
        )
        if not kill_count:
            check(
                "B2 B3 saved count equals stored count",
                saved_count
                <= stored_counts[user_id]
                <= saved_count + sum(run["last"]["abandoned"] for run in runs),
                user_id,
                saved_count,
                stored_counts[user_id],
                count=saved_count,
            )
        for run in runs:
            has_cause = any(
                f["user"] == user_id and f["action"] in ("offline", "suspend")
                for f in by_kind["phone_fault"]
            )
            is_unseated = any(
                f["name"] == run["name"] and f["action"] in ("remove", "replace", "backend_leave")
                for f in by_kind["phone_fault"]
            )
            check(
                "S1 K3 no frame is abandoned while online"
                + (", after a removal or second join" if is_unseated else ""),
                has_cause or not run["last"]["abandoned"],
                run["name"],
                run["last"]["abandoned"],
                (run["end"] or run["last"]).get("error"),
                run["last"]["t"],
                list_phone_faults(user_id, run["t"], run["last"]["t"]),
            )

# Live audio: gaps in each other singer's changing tone, for pairs of phones with no scripted action
# nearby.
for room_id, runs in group_by(
    [p for p in phones if not p["is_upload"] and len(p["blocks"]) > 500], "room"
).items():
    for listener in runs:
        blocks = listener["blocks"]
        for singer in runs:
            tones = blocks["tones"] >> 4 * singer["slot"] & 15
            if singer is listener:
                if not any(
                    p["slot"] == singer["slot"] and p["user"] != singer["user"] for p in runs
                ):
                    check(
                        "L1 own voice is not mixed",
                        np.count_nonzero(tones) < 10,
                        listener["name"],
                        np.count_nonzero(tones),
                        count=len(tones),
                    )
            if singer["slot"] == listener["slot"] or singer["role"] == "listener":
                continue
            is_due = np.ones(len(blocks), bool)
            for phone in (singer, listener):
                joins = [e["t"] for e in phone["log"]["event"] if e["type"] == 0] or [NEVER]
                is_due &= (blocks["t"] > joins[0] + 3) & (
                    blocks["t"]
                    < min(
                        [phone["blocks"]["t"][-1] - 1, close_starts.get(room_id, NEVER)]
                        + [c["t0"] for c in phone["log"]["call"] if c["kind"] == "leave_room"]
                    )
                )
                for fault in by_kind["phone_fault"]:
                    if fault["user"] == phone["user"]:
                        is_final = fault["name"] == phone["name"] and fault["action"] not in (
                            "offline",
                            "suspend",
                            "local_mute",
                        )
                        is_due &= (blocks["t"] < fault["t0"] - 0.2) | (
                            blocks["t"] > (NEVER if is_final else fault["t"] + 8)
                        )
            mutes = [
                e
                for e in room_events[room_id]
                if e.get("command", {}).get("kind") == "set_muted"
                and e["command"]["user_id"] in ("", singer["user"])
            ]
            own_times = {e["sequence"]: e["t"] for e in listener["log"]["event"] if e["type"] == 1}
            for mute, after in zip(mutes, mutes[1:] + [None]):
                if mute["command"]["flag"]:
                    start, end = (
                        own_times.get(mute["sequence"], mute["t"] - 3),
                        own_times.get(after["sequence"], after["t"]) if after else NEVER,
                    )
                    if (
                        mute["sequence"] in own_times
                        and singer["t"] < start
                        and (not after or after["sequence"] in own_times)
                    ):
                        is_muted = is_due & (blocks["t"] > start + 1) & (blocks["t"] < end - 0.3)
                        check(
                            "C9 muted member is not heard",
                            np.count_nonzero(tones[is_muted]) < 10,
                            room_id,
                            singer["name"],
                            listener["name"],
                            start,
                            end,
                            np.count_nonzero(tones[is_muted]),
                            list_phone_faults(singer["user"], start, end),
                            count=int(is_muted.sum()),
                        )
                    is_due &= (blocks["t"] < start - 0.5) | (blocks["t"] > end + 1)
            # A voice that is a frame or more off another has a different tone index in nearly every
            # block.
            for slot in range(singer["slot"] + 1, 8):
                others = blocks["tones"] >> 4 * slot & 15
                is_in_song = (
                    np.convolve(
                        np.abs(np.diff(blocks["position"], prepend=0) - 480) > 20,
                        np.ones(101),
                        "same",
                    )
                    == 0
                )
                is_live = (
                    is_due
                    & is_in_song
                    & (tones > 0)
                    & (others > 0)
                    & (tones == np.roll(tones, 2) % 4 + 1)
                    & (others == np.roll(others, 2) % 4 + 1)
                )
                if is_live.sum() > 25:
                    mismatch_counts = np.convolve((tones != others)[is_live], np.ones(25), "valid")
                    check(
                        "B4 voices in a mix are within a frame",
                        mismatch_counts.max() < 20,
                        room_id,
                        listener["name"],
                        blocks["t"][is_live][mismatch_counts.argmax()],
                        count=int(is_live.sum()),
                    )
            is_progress = ~is_due | ((tones > 0) & (tones != np.roll(tones, 1)))
            is_progress[-1] = True
            times = blocks["t"][is_progress]
            gaps = [
                (times[i], times[i + 1])
                for i in np.flatnonzero(np.diff(np.flatnonzero(is_progress)) > 36)
            ]
            check("lead B7 L1 gap", True, count=int(is_due.sum()))
            for start, end in gaps:
                violations["lead B7 L1 gap"].append(
                    f"{room_id} at {start - START:.0f} for {end - start:.1f} s "
                    f"{list_faults(start, end, 5, 'mixer')}"
                )
if violations["lead B7 L1 gap"]:
    violations["lead B7 L1 gap"] = [
        f"{text} x{count}"
        for text, count in sorted(
            collections.Counter(violations["lead B7 L1 gap"]).items(),
            key=lambda item: -float(item[0].split()[4]),
        )
    ]

print(
    f"{directory.name}: {len(room_events)} rooms, {len(final_takes)} takes, "
    f"{len(commands_by_sequence)} commands, {len(phones)} phones, {len(by_kind['fault'])} faults"
)
sys.exit(verdicts.write_report(directory, example_count))
