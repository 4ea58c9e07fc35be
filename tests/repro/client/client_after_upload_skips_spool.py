"""An app calls cuckoo_upload_spool with a short timeout at launch, and then creates a client.

The spool has 8 s of an earlier take, and a sync takes 100 ms.
Right: the new client uploads the rest (K5), so the earlier take becomes complete.
Control: the app waits for 2 s between the two calls.
"""

import time

import client_app
import process_faults
import stage

SYNC_MS = 100
TIMEOUT_MS = 500


class LaunchingDevice(client_app.AppDevice):
    def launch_app(self, delay_s):
        upload = self.upload_spool(TIMEOUT_MS)
        time.sleep(delay_s)
        return upload, self.start_client()


def relaunch_app(cluster, delay_s):
    spool_directory = cluster.directory / f"delay-{delay_s}"
    earlier_room, status = client_app.fill_spool(cluster, spool_directory, 8)
    process_faults.set_sync_fault(spool_directory, delay_ms=SYNC_MS)
    ticket = cluster.create_room().create_ticket("singer")
    app = client_app.App(
        cluster, ticket, device_class=LaunchingDevice, spool_directory=spool_directory
    )
    upload, creation = app.call_device("launch_app", delay_s)
    time.sleep(15)
    end_result = app.leave_room()["end_result"]
    app.call_device("destroy_client")
    is_complete = client_app.wait_for_completeness(earlier_room, 10)
    captured_count = status["saved_frame_count"] + status["unsaved_frame_count"]
    return is_complete, (
        f"upload {upload['result']}, creation {creation[0]}, ENDED {end_result}; the earlier take "
        f"has {len(earlier_room.list_stored_frames('singer'))} of {captured_count} frames, "
        f"is_complete {is_complete}"
    )


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    control, case = stage.map_in_parallel(lambda delay_s: relaunch_app(cluster, delay_s), [2, 0])
    return stage.Verdict(case[0], f"{case[1]} (control: {control[1]})", control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 19200, uses_proxy=True)
