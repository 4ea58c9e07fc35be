"""A relaunched app calls cuckoo_upload_spool in the guide's loop, on a disk with slow syncs.

The app was killed after 8 s of singing offline. Each fsync now takes 1.5 s. The device is offline
during the first call, of 1 s, and online afterwards.

Right: once the upload returns CUCKOO_OK, the stem has every frame. Control: syncs are fast.
"""

import time

import client_app
import process_faults
import stage

OFFLINE_S = 8


def upload_with_slow_syncs(cluster, delay_ms):
    """Returns whether the outcome is correct, and a description."""
    spool_directory = cluster.directory / f"phone-{delay_ms}"
    room, link = cluster.create_room(), stage.Link()
    client_app.join_app(room, "friend", role="listener")
    app = client_app.join_app(
        room, "singer", tone_hz=440, link=link, spool_directory=spool_directory
    )
    stage.sleep_until(room.play_song() + 1)
    link.is_offline = True
    time.sleep(OFFLINE_S)
    status = app.get_status()
    captured_count = status["saved_frame_count"] + status["unsaved_frame_count"]
    app.kill_process()
    process_faults.set_sync_fault(spool_directory, delay_ms)
    app = client_app.App(cluster, link=link, spool_directory=spool_directory)
    print(f"offline call: {app.call_device('upload_spool', 1000)['result']}")
    link.is_offline = False
    for _ in range(5):
        upload = app.call_device("upload_spool", 10000)
        if upload["result"] != "UNAVAILABLE":
            break
    room.send_command("stop")
    room.wait_for_take()
    stage.poll_until(lambda: len(room.list_stored_frames("singer")) >= captured_count, 15, 1)
    stored_count = len(room.list_stored_frames("singer"))
    return upload["result"] == "OK" and stored_count >= captured_count, (
        f"the loop ended on {upload['result']} with "
        f"{client_app.format_counts(upload)}, stem has {stored_count} of {captured_count} frames"
    )


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    (is_control_correct, control_figure), outcome = stage.map_in_parallel(
        lambda delay_ms: upload_with_slow_syncs(cluster, delay_ms), [0, 1500]
    )
    print(f"control: {control_figure}")
    return stage.Verdict(*outcome, is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 19100, uses_proxy=True)
