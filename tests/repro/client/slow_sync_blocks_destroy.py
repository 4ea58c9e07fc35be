"""Each fsync of the spool takes 1 s while a singer sings 30 s online, leaves and gets ENDED.

Right: cuckoo_destroy_client returns within its 3 s, for which the script allows 8 s.
Control: each fsync takes 100 ms, which is below the interval of the checkpoints.
"""

import client_app
import process_faults
import stage

SONG_S = 30
MAX_DESTRUCTION_S = 8


def sing_and_destroy(cluster, delay_ms):
    spool_directory = cluster.directory / f"phone-{delay_ms}"
    process_faults.set_sync_fault(spool_directory, delay_ms)
    room = cluster.create_room()
    singer = client_app.join_app(
        room, "singer", voice=stage.make_voice(SONG_S), spool_directory=spool_directory
    )
    stage.sleep_until(room.play_song() + SONG_S)
    room.send_command("stop")
    status = singer.leave_room(10)
    duration_s = singer.call_device("destroy_client")
    return status["end_result"] is not None and duration_s < MAX_DESTRUCTION_S, (
        f"with {delay_ms} ms per fsync, cuckoo_destroy_client took {duration_s:.1f} s after a song "
        f"of {SONG_S} s; ENDED was {status['end_result']} with {client_app.format_counts(status)}"
    )


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    control, case = stage.map_in_parallel(
        lambda delay_ms: sing_and_destroy(cluster, delay_ms), [100, 1000]
    )
    print(f"control: {control[1]}")
    return stage.Verdict(*case, control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21100)
