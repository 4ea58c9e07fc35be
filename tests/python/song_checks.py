"""The part of api_test.py that covers stored songs."""

import hashlib
import subprocess
import unittest
from array import array
from os import environ
from pathlib import Path
from statistics import pstdev

from local_cluster import Cluster


def run_ffmpeg(*arguments: str | Path) -> bytes:
    return subprocess.check_output(["ffmpeg", "-v", "error", "-y", *arguments])


def check_track_matches_native_decoding(test: unittest.TestCase, cluster: Cluster,
                                        song_id: str, source: Path) -> list[float]:
    """Returns the RMS levels of the left and the right channel."""
    track = cluster.call_api("get_track", song_id=song_id)
    song = cluster.call_api("get_song", song_id=song_id)
    test.assertEqual(hashlib.sha256(track).hexdigest(), song["track_hash"])
    path = source.with_name("stored.flac")
    path.write_bytes(track)
    stereo = array("f", run_ffmpeg("-i", path, "-f", "f32le", "-"))
    stored = [(left + right) / 2 for left, right in zip(stereo[::2], stereo[1::2])]
    with source.open("rb") as stream:
        decoder = Path(environ["CUCKOO_PROGRAM"]).with_name("cuckoo-decode")
        native = array("f", subprocess.check_output([decoder], stdin=stream))
    test.assertEqual(song["frame_count"], -(-len(native) // 960))
    errors = (abs(left - right) for left, right in zip(stored, native, strict=True))
    test.assertLess(max(errors), 1e-4)
    [kept_source] = cluster.directory.glob(f"objects/songs/v1/sources/{song_id}.*")
    test.assertEqual(kept_source.read_bytes(), source.read_bytes())
    return [pstdev(stereo[channel::2]) for channel in (0, 1)]


def check_songs(test: unittest.TestCase, cluster: Cluster) -> None:
    call_api, call_operation = cluster.call_api, cluster.call_operation
    noise, tone = cluster.directory / "Noise é.mp3", cluster.directory / "tone.m4a"
    run_ffmpeg("-f", "lavfi", "-i", "anoisesrc=r=44100:d=15:a=0.4", noise)  # Over one part.
    run_ffmpeg("-f", "lavfi", "-i", "aevalsrc=0.6*sin(2000*t)*sin(PI*t)|0.2*sin(3000*t):d=1", tone)
    lyrics = cluster.directory / "noise.lrc"
    lyrics.write_text("[00:01.50]<b>é</b>\r\n" + " " * 20000, encoding="utf-16")
    noise_id = cluster.run_cli("song", "add", str(noise), "--lyrics", str(lyrics)).stdout.strip()
    song = call_api("get_song", song_id=noise_id)
    test.assertEqual((song["title"], song["lyrics"]["lines"]),
                     ("Noise é", [{"start_ms": 1500, "text": "<b>é</b>"}]))
    tone_id = call_api("add_song", tone.read_bytes(), title="Old")["id"]
    test.assertEqual(call_api("add_song", tone.read_bytes(), title="New")["id"], tone_id)
    call_api("set_lyrics", b"[0:00]la", song_id=tone_id)
    left, right = check_track_matches_native_decoding(test, cluster, noise_id, noise)
    test.assertEqual(left, right)
    levels = check_track_matches_native_decoding(test, cluster, tone_id, tone)
    for level, expected in zip(levels, (0.3, 0.141), strict=True):
        test.assertAlmostEqual(level, expected, delta=0.02)  # AAC is lossy.
    first = call_api("list_songs", limit=1)
    second = call_api("list_songs", limit=1, page_token=first["next_page_token"])
    test.assertNotIn("next_page_token", second)
    test.assertCountEqual([entry["title"] for entry in first["songs"] + second["songs"]],
                          ["Noise é", "New"])
    test.assertEqual(call_operation("add_song", b"no audio", title="Bad").status, 400)
    test.assertEqual(call_operation("set_lyrics", b"no time", song_id=tone_id).status, 400)
    test.assertEqual(call_operation("set_lyrics", b"[0:00]la", song_id="0" * 16).status, 404)

    room_id = call_api("create_room", {"only_hosts_command": True})["room_id"]
    host, singer = (
        call_api("create_ticket", {"user_id": role, "role": role}, room_id=room_id)["ticket"]
        for role in ("host", "singer"))
    test.assertEqual(call_operation("list_member_songs", bearer=host).status, 403)  # No seat yet.
    for ticket in (host, singer):
        call_api("join_room", {"instance_id": "1" * 16, "protocol_version": 2}, bearer=ticket)
    call_api("send_member_command", {"kind": "set_song", "song": {"id": tone_id}}, bearer=host)
    test.assertEqual(len(call_api("list_member_songs", bearer=host)["songs"]), 2)
    test.assertEqual(call_operation("list_member_songs", bearer=singer).status, 403)
    for operation in ("get_member_song", "get_member_track"):
        test.assertEqual(call_operation(operation, bearer=singer, song_id=tone_id).status, 200)
        test.assertEqual(call_operation(operation, bearer=singer, song_id=noise_id).status, 403)
    test.assertEqual(call_operation("delete_song", bearer=host, song_id=tone_id).status, 401)
    call_api("send_command", {"kind": "close"}, room_id=room_id)

    call_api("delete_song", song_id=tone_id)
    test.assertEqual(cluster.run_cli("song", "delete", noise_id).returncode, 0)
    test.assertEqual(call_operation("get_track", song_id=tone_id).status, 404)
    test.assertEqual([path for path in cluster.directory.glob("objects/songs/*/*/*")], [])
