"""Reads the acknowledged frames of a `cuckoo-harness run --keep-data` from the disks that it kept.

A load generator that falls behind ends the run without reading its takes. This restarts the
cluster without any client, so no frame can be uploaded again. It changes the kept disks.
"""

import argparse
import base64
import collections
import concurrent.futures
import contextlib
import json
import struct
import subprocess
import sys
import tomllib
from pathlib import Path

from support.api import ApiClient
from support.polling import poll_until, wait_until
from support.sandbox import Sandbox

RECORD_PATTERN = r'^\{"type":"(room|joins|captures|saves)"'
# Rooms without members are placed again, stopped and sealed by timeouts.
FINISH_TIMEOUT_S = 240


def hash_payload(payload):
    """The checksum of harness/history/hash.h."""
    word_count, value = len(payload) // 8, len(payload)
    for word in (*struct.unpack_from(f"<{word_count}Q", payload), *payload[8 * word_count:]):
        value = (value ^ word) * 0x9E3779B97F4A7C15 % 2**64
        value ^= value >> 32
    return value % 2**32


def load_frames(prefix, run_directory):
    """Returns the captured hashes and the acknowledged keys, by take id.

    A key is (member id, segment, frame index).
    """
    dump = subprocess.Popen(
        [prefix / "bin/cuckoo-harness", "dump", run_directory], stdout=subprocess.PIPE)
    lines = subprocess.Popen(
        ["grep", "-E", RECORD_PATTERN], stdin=dump.stdout, stdout=subprocess.PIPE).stdout
    captured, acknowledged = collections.defaultdict(dict), collections.defaultdict(set)
    for record in map(json.loads, lines):
        if record["type"] == "room":
            room_id = record["room_id"]
        elif record["type"] == "joins":
            member_id = record["member_id"]
        elif take_number := record["stamp"][0]:
            take_id, key = f"{room_id:016x}-{take_number}", (member_id, *record["stamp"][1:])
            if record["type"] == "captures" and not record["is_reduced"]:
                captured[take_id][key] = record["payload_hash"]
            elif record["type"] == "saves" and not record["is_abandoned"]:
                acknowledged[take_id].add(key)
    return captured, acknowledged


def start_cluster(sandbox, run_directory):
    (data_directory,) = run_directory.glob("nodes-*")
    config_path = data_directory / "client.toml"
    config_path.unlink(missing_ok=True)
    counts = [f"--{role}s={len(list(data_directory.glob(f'{role}-*')))}"
              for role in ("mixer", "store", "coordinator")]
    process = sandbox.start_command(
        "cuckoo", "up", "--data-dir", data_directory, "--thread-seat-limit=5000", *counts)
    wait_until(lambda: config_path.exists() or process.poll() is not None, "cuckoo up")
    if process.poll() is not None:
        raise RuntimeError(f"cuckoo up has exited: {process.log_path.read_text()}")
    config = tomllib.loads(config_path.read_text())
    return ApiClient(config["coordinators"], config["api_key"])


def read_frames(api, take_id):
    """Returns a list of (key, hash), or None if the take is not finished."""
    frames, query = [], ""
    while True:
        status, page, _ = api.get_final_response("GET", f"/v1/takes/{take_id}/frames{query}")
        if status != 200:
            return None
        frames += [((frame["member_id"], frame["segment"], frame["frame_index"]),
                    hash_payload(base64.b64decode(frame["payload"]))) for frame in page["frames"]]
        if not page.get("next_page_token"):
            return frames
        query = f"?page_token={page['next_page_token']}"


def count_frames(api, captured, acknowledged):
    unfinished_ids = set(acknowledged)

    def are_all_finished():
        for take_id in sorted(unfinished_ids):
            status, take, _ = api.send_request("GET", f"/v1/takes/{take_id}")
            if status == 200 and take["state"] == "finished":
                unfinished_ids.remove(take_id)
        return not unfinished_ids

    poll_until(are_all_finished, FINISH_TIMEOUT_S, interval_s=3)
    counts = collections.Counter(takes=len(acknowledged), unfinished_takes=len(unfinished_ids))
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        for take_id, frames in zip(
                acknowledged, pool.map(lambda take_id: read_frames(api, take_id), acknowledged)):
            hashes = dict(frames or [])
            counts.update(
                acknowledged=len(acknowledged[take_id]),
                read=len(frames or []),
                missing=len(acknowledged[take_id] - hashes.keys()),
                repeated=len(frames or []) - len(hashes),
                not_captured=sum(captured[take_id].get(key) != hashes[key] for key in hashes))
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=Path, help="install prefix of the build")
    parser.add_argument("run_directory", type=Path, help="--output-dir of the run")
    options = parser.parse_args()
    captured, acknowledged = load_frames(options.prefix, options.run_directory)
    with contextlib.closing(Sandbox(options.prefix)) as sandbox:
        api = start_cluster(sandbox, options.run_directory.resolve())
        counts = count_frames(api, captured, acknowledged)
    is_correct = counts["acknowledged"] > 0 and not any(
        counts[name] for name in ("unfinished_takes", "missing", "repeated", "not_captured"))
    print("PASS" if is_correct else "FAIL", json.dumps(counts))
    sys.exit(not is_correct)


if __name__ == "__main__":
    main()
