"""Checks the record that run_outage.py wrote. Usage: check_outage.py DIRECTORY [EXAMPLE_COUNT]

A check's name starts with its promise ids.
"""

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

NEVER = float("inf")
# The statuses after which a request may have had its effect.
EFFECTIVE_STATUSES = (0, 200, 504)
# 300 ms of tolerance at a mute, and as much for the phone's latency and clock.
MUTE_TOLERANCE_S = 0.6
STEADY_BLOCK_COUNT = 81


def get_first_time(records, field="t0"):
    return min((record[field] for record in records), default=NEVER)


def list_user_ids(take):
    return [participant["user_id"] for participant in take["description"]["participants"]]


class OutageChecker:
    def __init__(self, directory):
        self.directory = directory
        records = read_records(directory / "history.jsonl")
        self.calls = [record for record in records if record["k"] == "http"]
        self.by_kind = group_by(records, lambda record: record.get("op", record["k"]))
        self.verdicts = Verdicts(self.by_kind["start"][0]["t"])
        self.check = self.verdicts.check
        self.outages = {record["name"]: record for record in self.by_kind["outage"]}
        self.recovery = self.outages.get("etcd-lost") or self.outages.get("etcd-restored")
        for phone in self.by_kind["phone"]:
            load_phone_output(directory, phone)
        self.runs = group_by(self.by_kind["phone"], "user")
        plays = self.select("command", (200,), kind="play")
        self.plays = {f"{call['room']}-{call['response']['sequence']}": call for call in plays}
        self.final_takes = {call["take"]: call["response"]
                            for call in self.select("take", (200,), is_final=True)}

    def select(self, operation, statuses, **fields):
        """Returns the calls with these fields, in the record or in the request's body."""
        return [call for call in self.by_kind[operation] if call["status"] in statuses
                and fields.items() <= (call | (call["body"] or {})).items()]

    def select_capture_ends(self, user_id, statuses):
        return [call for kind in ("set_muted", "remove")
                for call in self.select("command", statuses, kind=kind, user_id=user_id)]

    def may_be_deleted(self, take_id, time=NEVER):
        return get_first_time(self.select("delete", EFFECTIVE_STATUSES, take=take_id)) < time

    def may_be_erased(self, user_id, time=NEVER):
        return get_first_time(self.select("erase", EFFECTIVE_STATUSES, user=user_id)) < time

    def get_phase(self, call):
        starts = [outage["t0"] for outage in self.outages.values()]
        ends = [outage["end_began"] for outage in self.outages.values()]
        return ("before" if call["t"] < min(starts) else
                "after" if call["t0"] > max(ends) else "during")

    def check_answers(self):
        for call in self.calls:
            self.check("S16 A3 no status 500", call["status"] != 500, call)
        self.check("no node exits by itself", not self.by_kind["node_exit"],
                   self.by_kind["node_exit"])
        room_ids = {record["room"] for record in self.by_kind["room_created"]}
        room_ids.update(call["response"]["room_id"] for call in self.select("fill", (201,)))
        listed_ids = {room["room_id"] for room in self.by_kind["rooms"][0]["items"]}
        cursor_status = self.by_kind["old_cursor"][-1]["status"]
        if self.recovery:
            self.check("O16 a recovery ends all rooms", not listed_ids, listed_ids)
            self.check("C16 a recovery ends all cursors", cursor_status == 409, cursor_status)
            for call in self.by_kind["command"]:
                if call["t0"] > self.recovery["t"]:
                    self.check("O16 a former room takes no command", call["status"] != 200, call)
        else:
            self.check("B11 L13 no room is lost", listed_ids == room_ids, listed_ids ^ room_ids,
                       count=len(room_ids))
            self.check("C16 cursor stays valid", cursor_status == 200, cursor_status)
            closed_ids = {call["room"] for call in self.select("command", (200,), kind="close")}
            self.check("C2 L13 rooms take commands after the outage",
                       len(closed_ids) == len(self.by_kind["room_created"]), closed_ids,
                       count=len(closed_ids))
        for call in self.by_kind["full_status"]:
            capacity = call["response"]["seat_capacity"]
            reserved = sum(record["seat_count"] for record in self.by_kind["room_created"]) + sum(
                fill["body"]["seat_count"] for fill in self.select("fill", (201,)))
            self.check("B11 L15 refusals begin at 90 to 100% of the capacity",
                       0.9 * capacity <= reserved <= capacity, reserved, capacity)

    def check_reads(self):
        for take_id, calls in group_by(self.by_kind["take"], "take").items():
            deletion_time = get_first_time(self.select("delete", (200,), take=take_id), "t")
            reads = [call for call in calls
                     if call["status"] == 200 and call["response"]["state"] == "finished"]
            for call in calls:
                context = take_id, call["t0"], call["status"]
                if call["t0"] > deletion_time:
                    self.check("S9 S22 deleted take does not return", call["status"] != 200,
                               *context)
                elif not self.may_be_deleted(take_id, call["t"]):
                    self.check("S10 S15 O16 O17 take is found", call["status"] != 404, *context)
                if call["status"] == 200 and not call.get("revision"):
                    revisions = [r["response"]["revision"] for r in reads if r["t"] < call["t0"]]
                    self.check("S9 newest never goes back",
                               call["response"]["revision"] >= max(revisions, default=0), *context)
            for views in group_by([read["response"] for read in reads], lambda take: (
                    take["revision"], take["manifest_revision"])).values():
                self.check("S8 reads of one revision are identical",
                           all(view == views[0] for view in views), take_id, count=len(views))
            for erasure in self.select("erase", (200,)):
                if erasure["response"]["is_complete"] or get_first_time(reads, "t") < erasure["t0"]:
                    for call in (c for c in calls if c["status"] == 200 and c["t0"] > erasure["t"]
                                 and self.runs[erasure["user"]][0]["room"] in take_id):
                        self.check("P8 P9 S22 erased user is in no revision",
                                   erasure["user"] + '"' not in json.dumps(call["response"]),
                                   take_id, erasure["user"], erasure["t0"], call["t0"])
        for erasure in self.select("erase", (200,)):
            if erasure["response"]["is_complete"]:
                paths = [scan["path"] for scan in self.by_kind["disk_scan"]
                         if erasure["user"] in scan["users"]]
                self.check("S23 P8 erased id is on no store's disk", not paths, erasure["user"],
                           erasure["t0"], paths)

    def check_lists(self):
        for listing in self.by_kind["room_takes"] + self.by_kind["user_takes"]:
            user_id = listing.get("user")
            if user_id:
                expected = {
                    call["take"] for call in self.select("take", (200,))
                    if call["t"] < listing["t0"] and call["response"]["state"] == "finished"
                    and user_id in list_user_ids(call["response"])
                    and not self.may_be_erased(user_id, listing["t"])}
            else:
                expected = {take_id for take_id, play in self.plays.items()
                            if play["room"] == listing["room"] and play["t"] < listing["t0"]}
            missing = {take_id for take_id in expected - {t["take_id"] for t in listing["items"]}
                       if not self.may_be_deleted(take_id, listing["t"])}
            self.check("A6 O17 lists are complete", not missing, user_id or listing["room"],
                       listing["t0"], missing)

    def list_played_blocks(self, phone, take_id):
        """Returns the phone's blocks in the take, and which of them have no overrun nearby."""
        play, blocks = self.plays[take_id], phone["blocks"]
        end_time = get_first_time(
            call for call in self.select("command", (200,), kind="set_song", room=play["room"])
            if call["t0"] > play["t"])
        blocks = blocks[(blocks["t"] > play["t0"]) & (blocks["t"] < end_time)]
        is_jump = np.abs(np.diff(blocks["position"], prepend=0, append=0) - 480) > 20
        is_steady = np.convolve(is_jump, np.ones(STEADY_BLOCK_COUNT), "same")[:len(blocks)] == 0
        is_played = blocks["position"] >= 0
        return blocks[is_played], is_steady[is_played]

    def check_stem(self, take_id, take, phone, frames):
        user_id, stored = phone["user"], {frame[2] for frame in frames}
        context = take_id, user_id, [
            (fault["action"], round(fault["t"] - self.verdicts.start_time, 1))
            for fault in self.by_kind["phone_fault"] if fault["user"] == user_id]
        blocks, is_steady = self.list_played_blocks(phone, take_id)
        indexes = blocks["position"] // 960
        end_time = min(get_first_time(self.select_capture_ends(user_id, EFFECTIVE_STATUSES)),
                       phone["blocks"]["t"][-1] - (0 if phone["end"] else 1))
        if self.recovery:  # It ends the room. The track plays on until the uploads are done.
            end_time = min(end_time, self.recovery["end_began"])
        song_end = take["description"]["song"]["frame_count"] or NEVER
        due = set(indexes[is_steady & (blocks["t"] < end_time - 0.3) & (indexes < song_end)])
        self.check("S1 S12 O17 C1 sung positions are stored", due <= stored, *context,
                   format_stamps((0, index) for index in due - stored), count=len(due))
        if not self.select_capture_ends(user_id, EFFECTIVE_STATUSES):
            participant = take["description"]["participants"][list_user_ids(take).index(user_id)]
            self.check("S1 S5 stem is complete at the end", participant["is_complete"], *context,
                       participant["declarations"])
        for call in self.select_capture_ends(user_id, (200,)):
            if not call["response"].get("is_capture_position_unknown"):
                muted = set(indexes[blocks["t"] > call["t"] + MUTE_TOLERANCE_S])
                self.check("C9 P6 nothing is stored after a mute or removal", not muted & stored,
                           *context, call["t"], len(muted & stored), count=len(muted))
        tones = decode_tones([frame[3] for frame in frames])
        wrong = [frame[1:3] for frame, tone in zip(frames, tones)
                 if tone >= 0 and tone != 4 * phone["slot"] + frame[2] % 4]
        self.check("B3 B4 the singer's audio is at its stamp", len(wrong) < 4, *context,
                   format_stamps(wrong), count=len(frames))

    def check_revisions(self, take_id, revisions):
        previous_frames = set()
        for revision, (take, frames) in revisions.items():
            keys = [frame[:3] for frame in frames]
            self.check("B3 A8 frames once and in order", keys == sorted(set(keys)), take_id,
                       revision, count=len(keys))
            self.check("S7 S8 revision has the previous one", previous_frames <= set(frames),
                       take_id, revision, count=len(previous_frames))
            previous_frames = set(frames)
            for participant in take["description"]["participants"]:
                own = [frame for frame in frames if frame[0] == participant["member_id"]]
                declarations = participant["declarations"]
                if participant["is_complete"]:
                    declared = expand_ranges(run for d in declarations for run in d["ranges"])
                    self.check("S5 B2 a complete stem has the declared frames and hash",
                               declared <= {frame[1:3] for frame in own}
                               and has_declared_hash(declarations, own),
                               take_id, revision, participant["user_id"], count=len(declared))

    def check_takes(self):
        stored_counts = dict.fromkeys(self.runs, 0)
        for take_id, play in self.plays.items():
            if self.may_be_deleted(take_id):
                continue
            take = self.final_takes.get(take_id, {})
            if not self.check("S2 O17 take finishes", take.get("state") == "finished", take_id):
                continue
            revisions = pickle.loads((self.directory / f"take-{take_id}.pickle").read_bytes())
            if not self.check("B2 S10 the newest revision is read with a store down",
                              take["revision"] in revisions, take_id):
                continue
            self.check_revisions(take_id, revisions)
            member_ids = {participant["user_id"]: participant["member_id"]
                          for participant in take["description"]["participants"]}
            for user_id, (phone, *_) in self.runs.items():
                is_expected = (phone["room"] == play["room"] and not self.may_be_erased(user_id)
                               and phone["blocks"]["t"][-1] > play["t"] + 2)
                if (is_expected or user_id in member_ids) and self.check(
                        "O17 take has its singers", user_id in member_ids, take_id, user_id):
                    frames = [frame for frame in revisions[take["revision"]][1]
                              if frame[0] == member_ids[user_id]]
                    stored_counts[user_id] += len(frames)
                    self.check_stem(take_id, take, phone, frames)
        for user_id, runs in self.runs.items():
            if not self.may_be_erased(user_id) and not any(
                    self.may_be_deleted(take_id) for take_id in self.plays
                    if take_id.startswith(runs[0]["room"])):
                saved_count = runs[0]["last"]["saved"]
                self.check("B2 B3 frames reported as saved are stored",
                           saved_count <= stored_counts[user_id], user_id, saved_count,
                           stored_counts[user_id], count=saved_count)

    def check_phones(self):
        for record in self.by_kind["phone_exit"]:
            self.check("K6 session ends", record["code"] in (0, -9), record["name"], record["code"])
        for phone in self.by_kind["phone"]:
            if phone["is_upload"]:
                self.check("K4 S1 upload finishes", phone["last"].get("result") in (0, 10),
                           phone["name"], phone["last"])
            elif phone["slot"] < 2:
                self.check("S1 K3 an undisturbed singer gives up no frame",
                           self.may_be_deleted(next(t for t in self.plays if phone["room"] in t))
                           or not phone["last"]["abandoned"], phone["name"], phone["end"])
                self.check_live_audio(phone)

    def check_live_audio(self, phone):
        """A loaded machine conceals frames, so each second need only have the other voice."""
        if "all-mixers" in self.outages:
            return
        start_time = get_first_time(self.outages.values())
        end_time = (self.recovery["end_began"] if self.recovery
                    else self.by_kind["load_end"][0]["t"])
        blocks = phone["blocks"]
        tones = blocks["tones"] >> 4 * (1 - phone["slot"]) & 15
        heard_seconds = set(blocks["t"][(tones > 0) & (tones != np.roll(tones, 1))].astype(int))
        seconds = set(range(int(start_time), int(end_time)))
        self.check("L10 S12 B7 rooms keep singing", seconds <= heard_seconds, phone["name"],
                   *map(float, sorted(seconds - heard_seconds)), count=len(seconds))

    def print_summary(self):
        print(f"{self.directory.name}: {'+'.join(self.outages)}, {len(self.plays)} takes")
        operations = {"mutes and removals": [c for c in self.by_kind["command"]
                                             if "user_id" in c["body"]],
                      "erasures": self.by_kind["erase"], "deletions": self.by_kind["delete"]}
        for name, calls in operations.items():
            groups = group_by(calls, lambda call: f"{self.get_phase(call)} {call['status']}")
            print(f"  {name}:", ", ".join(f"{key} x{len(group)}" for key, group in groups.items()))


def main():
    checker = OutageChecker(Path(sys.argv[1]))
    checker.check_answers()
    checker.check_reads()
    checker.check_lists()
    checker.check_takes()
    checker.check_phones()
    checker.print_summary()
    sys.exit(checker.verdicts.write_report(checker.directory, int((sys.argv[2:] or [3])[0])))


if __name__ == "__main__":
    main()
