"""An app on libcuckoo of f00763d is offline for 66 s, and a take is recorded meanwhile.

Trigger: another user of the room is erased before the app resumes. The join grant then omits the
events before the erasure (SEC-2), so the app never learns of the take that it must declare.
Expected (S5, K25; CHANGELOG.md: old apps keep working): the take becomes complete, as at f00763d.
Control: the same run without the erasure.

CUCKOO_CLIENT_PREFIX is the install prefix of f00763d.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testbed import poll_until, run_case, wait_until

OFFLINE_DURATION_S = 66


def build_previous_phone(testbed):
    prefix = Path(os.environ["CUCKOO_CLIENT_PREFIX"])
    library_directory = min(prefix.glob("lib*/**/libcuckoo.so")).parent
    command = [
        *("cc", "-O3", "-o", testbed.directory / "phone", Path(__file__).with_name("phone.c")),
        *(f"-I{prefix}/include", f"-L{library_directory}", f"-Wl,-rpath,{library_directory}"),
        *("-lcuckoo", "-lm", "-lpthread"),
    ]
    subprocess.run(command, check=True)


def record_missed_take(testbed, erases_user):
    """Returns whether the take is complete after the offline app has resumed and left."""
    room_id, suffix = testbed.create_room(), int(erases_user)
    offline_phone = testbed.join_phone(room_id, f"ann-{suffix}")
    testbed.join_phone(room_id, f"bob-{suffix}", slot=1)
    listener_id = f"cat-{suffix}"
    listener = testbed.join_phone(room_id, listener_id, "listener", slot=2)
    cut_id = testbed.cut_links([offline_phone.device], testbed.list_nodes())
    restore_time = time.monotonic() + OFFLINE_DURATION_S
    time.sleep(1)
    take_id = f"{room_id}-{testbed.send_command(room_id, 'play')['sequence']}"
    time.sleep(2)
    testbed.send_command(room_id, "stop")
    listener.send_line("leave_room")
    time.sleep(2)
    if erases_user:
        path = f"/v1/users/{listener_id}"
        wait_until(lambda: testbed.require_api("DELETE", path)["is_complete"], 20, "the erasure")
    time.sleep(max(0, restore_time - time.monotonic()))
    testbed.restore_links(cut_id)
    wait_until(lambda: offline_phone.get_status().get("connected"), 30, "the resumption")
    time.sleep(3)
    offline_phone.send_line("leave_room")
    wait_until(lambda: not offline_phone.is_running(), 30, "the end of the session")
    print(f"erases_user={erases_user}: {offline_phone.get_end_event()}")
    return poll_until(lambda: testbed.wait_for_take(take_id)["is_complete"], 35, 1)


def check_case(testbed):
    build_previous_phone(testbed)
    with ThreadPoolExecutor(2) as executor:
        control, case = executor.map(lambda flag: record_missed_take(testbed, flag), [False, True])
    return case, f"the take's is_complete is {case} (control: {control})", control


if __name__ == "__main__":
    run_case(check_case, 10000, up_arguments=["--thread-seat-limit=400"])
