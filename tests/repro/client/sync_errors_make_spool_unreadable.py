"""The spool's fsync fails with EIO for 45 s while a singer is offline; writes succeed.

The disk then works again for 5 s, and the app is destroyed in order. Every frame is on the disk.

Right: cuckoo_upload_spool saves every frame and empties the spool. Control: no fsync fails.
"""

import errno
import time

import client_app
import process_faults
import stage

FAULT_S = 45


def sing_and_upload(cluster, has_fault):
    spool_directory = cluster.directory / f"phone-{has_fault}"
    room, link = cluster.create_room(), stage.Link()
    client_app.join_app(room, "friend", role="listener")
    singer = client_app.join_app(
        room, "singer", voice=stage.make_voice(60), link=link, spool_directory=spool_directory
    )
    stage.sleep_until(room.play_song() + 1)
    link.is_offline = True
    process_faults.set_sync_fault(spool_directory, error_number=errno.EIO if has_fault else 0)
    time.sleep(FAULT_S)
    process_faults.set_sync_fault(spool_directory)
    time.sleep(5)
    singer.call_device("set_device_running", False)
    time.sleep(1.5)
    status = singer.get_status()
    singer.call_device("destroy_client")
    room.send_command("stop")
    max_size = max(process_faults.list_file_sizes(spool_directory))
    outcome = process_faults.upload_spool(cluster, spool_directory, 20000)
    is_complete = client_app.wait_for_completeness(room, 5)
    captured_count = status["saved_frame_count"] + status["unsaved_frame_count"]
    missing_count = captured_count - len(room.list_stored_frames("singer"))

    def upload_and_check_empty():
        """The log of unknown takes stays until the destroyed app has lost its seat."""
        result = process_faults.upload_spool(cluster, spool_directory, 5000)["result"]
        assert result == "OK" or outcome["result"] != "OK", result
        return sum(process_faults.list_file_sizes(spool_directory)) == 0

    # The first upload must have removed every log with frames.
    if sum(process_faults.list_file_sizes(spool_directory)) < 10_000:
        stage.poll_until(upload_and_check_empty, 70, 3)
    remaining_bytes = sum(process_faults.list_file_sizes(spool_directory))
    return outcome["result"] == "OK" and missing_count == remaining_bytes == 0 and is_complete, (
        f"the take lacks {missing_count} of {captured_count} frames; upload: {outcome['result']}, "
        f"{client_app.format_counts(outcome)}; the largest spool file had {max_size} bytes, and "
        f"{remaining_bytes} bytes remain"
    )


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    control, case = stage.map_in_parallel(
        lambda has_fault: sing_and_upload(cluster, has_fault), [False, True]
    )
    print(f"control: {control[1]}")
    return stage.Verdict(*case, control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21000, uses_proxy=True)
