"""An app is relaunched with unsaved frames in its spool, on a device whose disk is now full.

The spool is on a 16 MiB ext4 image, in a mount namespace of the script's own, so the script
needs root. The singer sings 5 s offline and closes the app. Other files then fill the disk.

Right: cuckoo_upload_spool saves the frames, which are intact and readable. Control: the same
after the other files are deleted.
"""

import client_app
import stage

OFFLINE_S = 5


def check_case(cluster):
    with client_app.mount_small_disk(cluster) as mount_path:
        spool_directory = mount_path / "spool"
        room, status = client_app.fill_spool(cluster, spool_directory, OFFLINE_S)
        client_app.fill_disk(mount_path)
        app = client_app.App(cluster, room.create_ticket("singer"), spool_directory=spool_directory)
        upload = app.call_device("upload_spool", 20000)
        creation = app.call_device("start_client")
        app.call_device("destroy_client")
        client_app.free_disk(mount_path)
        control = app.call_device("upload_spool", 20000)
    print(f"control: {control['result']} with {client_app.format_counts(control)}")
    print(f"cuckoo_create_spooled_client on the full disk: {creation[0]}")
    return stage.Verdict(
        upload["result"] == "OK" and upload["saved_frame_count"] >= status["unsaved_frame_count"],
        f"on the full disk the upload returned {upload['result']} "
        f"({upload['message'].rpartition(': ')[2]}) and saved {upload['saved_frame_count']} of "
        f"{status['unsaved_frame_count']} frames, reporting {upload['unsaved_frame_count']} "
        "unsaved",
        control["result"] == "OK",
    )


if __name__ == "__main__":
    client_app.enter_namespaces()
    stage.run_case(check_case, 17300, uses_proxy=True)
