"""One singer's frames of a take that is still recording are requested.

Right: 409, as docs/api.md gives for an open take. Control: the other read routes of that take.
"""

import api_support
import stage


def check_case(cluster):
    room = cluster.create_room()
    room.join_phone("singer", voice=stage.make_voice(10))
    room.play_song()
    stem_path = f"stems/{room.find_member('singer')['id']}"
    query = f"segment={room.take_id.split('-')[1]}&first_frame_index=0&frame_count=5"
    status, *control_statuses = [
        api_support.send_request(cluster, "GET", f"/v1/takes/{room.take_id}/{path}").status
        for path in (f"{stem_path}/frames?{query}", "frames", stem_path, "mix", "peaks")
    ]
    return stage.Verdict(status == 409, f"status {status}", set(control_statuses) == {409})


if __name__ == "__main__":
    stage.run_case(check_case, 21900)
