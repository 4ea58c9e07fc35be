"""An offline upload holds a full spool, and a second process sings offline into the same directory.

Right: the directory stays within 128 MiB (K2, K5), and the singer loses nothing once it is online.
"""

import time

import client_app
import full_spool
import stage

OFFLINE_S = 25


def check_case(cluster):
    spool_directory, upload_link, link = cluster.directory / "spool", stage.Link(), stage.Link()
    full_spool.create_full_spool(cluster, spool_directory, full_spool.MAX_SPOOL_BYTES - (128 << 10))
    upload_link.is_offline = True
    uploader = client_app.App(cluster, link=upload_link, spool_directory=spool_directory)
    uploader.connection.send(("upload_spool", (120_000,)))
    time.sleep(3)
    room = cluster.create_room()
    singer = client_app.join_app(
        room, "singer", voice=stage.make_voice(40), link=link, spool_directory=spool_directory
    )
    room.play_song()
    link.is_offline = True
    time.sleep(OFFLINE_S)
    excess = full_spool.measure_spool_bytes(spool_directory) - full_spool.MAX_SPOOL_BYTES
    link.is_offline = False
    room.send_command("stop")
    end_result = singer.leave_room(timeout_s=60)["end_result"]
    is_complete = client_app.wait_for_completeness(room)
    return stage.Verdict(
        excess <= 0 and is_complete and end_result == ("OK", ""),
        f"the spool has {excess:+} bytes relative to its limit; ENDED {end_result}; is_complete "
        f"{is_complete}",
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200, uses_proxy=True)
