"""What cuckoo-harness reports after its load generator has given up."""

import json
import signal
import time

from support.polling import DEFAULT_TIMEOUT_S, wait_until

WORKLOAD = """
name = "abandoned"
seed = 1
duration_s = 600
[cluster]
mixers = 3
[[rooms]]
count = 2
singers = { 2 = 1 }
start_s = [0, 0]
audio_fraction = 0
"""
# The load generator gives up once it is 2 s behind.
STALL_S = 3


def test_takes_are_read_after_the_load_generator_gave_up(sandbox, cluster):
    (sandbox.directory / "workload.toml").write_text(WORKLOAD)
    harness = sandbox.start_command("cuckoo-harness", "run", "workload.toml", "--config",
                                    cluster.config_path, "--output-dir", "run", "--jobs", "1")

    def are_rooms_singing():
        rooms = cluster.api.call("GET", "/v1/rooms")["rooms"]
        return len(rooms) == 2 and all(
            cluster.api.call("GET", f"/v1/rooms/{room['room_id']}").get("frame_index", 0) > 250
            for room in rooms)

    wait_until(are_rooms_singing, "5 s of both songs")
    harness.send_signal(signal.SIGSTOP)
    time.sleep(STALL_S)
    harness.send_signal(signal.SIGCONT)
    harness.wait(2 * DEFAULT_TIMEOUT_S)

    report = json.loads((sandbox.directory / "run/report.json").read_text())
    assert any("behind" in reason for reason in report["invalid_reasons"])
    assert report["checks"]["exactly_once"]["cases"] >= report["frames_saved"] > 0
    assert report["frames_unread"] == 0
    for name in ("saved_durable", "exactly_once"):
        assert report["checks"][name]["violations"] == 0, report["checks"][name]
