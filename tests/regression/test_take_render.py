"""`cuckoo take render` downloads a rendition in ranges of 4 MiB."""

import io
import random
import wave

from support.api import FRAME_RATE, UploadingSinger

SONG_DURATION_S = 120


def make_noise_wav():
    output = io.BytesIO()
    with wave.open(output, "wb") as file:
        file.setparams((2, 2, 48000, 0, "NONE", ""))
        file.writeframes(random.Random(1).randbytes(SONG_DURATION_S * 48000 * 4))
    return output.getvalue()


def test_take_render_reads_a_flac_file_whose_size_is_not_known_yet(sandbox, cluster, room):
    song = cluster.api.call("POST", "/v1/songs?title=Noise", make_noise_wav(),
                            headers={"Content-Type": "audio/wav"})
    room.send_command("set_song", song={"id": song["id"], "frame_count": song["frame_count"]})
    singer = UploadingSinger(room, "ann")
    room.start_take()
    singer.upload_frames(FRAME_RATE)
    singer.leave_room()
    room.send_command("seek", frame_index=(SONG_DURATION_S - 1) * FRAME_RATE)
    take_id = room.wait_for_take()["take_id"]
    sandbox.check_command("cuckoo", "take", "render", take_id, "--output", "song.flac")
    expected = cluster.api.call("GET", f"/v1/takes/{take_id}/rendition?format=flac")
    assert len(expected) > 8 << 20
    assert (sandbox.directory / "song.flac").read_bytes() == expected
