"""The first fsync of `cuckoo take export` fails with EIO. Expected (O2): exit status 1.

Trigger: --output-dir does not exist. Control: it exists. Needs tests/repro/history in PYTHONPATH.
"""

import subprocess
import time

from testbed import run_case


def check_case(testbed):
    config_path = testbed.directory / "client.toml"
    config_path.write_text(f"coordinators = {testbed.urls!r}\napi_key = {testbed.api_key!r}\n")
    room_id = testbed.create_room()
    testbed.join_phone(room_id, "ann")
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(2)
    testbed.send_command(room_id, "stop")
    testbed.wait_for_take(take_id)
    (testbed.directory / "existing").mkdir()
    command = "strace -fqq -o /dev/null -e trace=fsync -e inject=fsync:error=EIO:when=1".split()
    command += [testbed.prefix / "bin/cuckoo", "--config", config_path, "take", "export", take_id]
    status, control_status = (
        subprocess.call([*command, "--output-dir", testbed.directory / name])
        for name in ("new", "existing")
    )
    return status == 1, f"exit status {status} (control: {control_status})", control_status == 1


if __name__ == "__main__":
    run_case(check_case, 10000, coordinators=1, up_arguments=["--thread-seat-limit=400"])
