"""Runs the commands that call the HTTP API against a real cluster."""

import http.server
import json
import os
import socket
import subprocess
import threading
import unittest
import wave
from typing import Any

from local_cluster import Cluster, start_cluster, wait_until
from singing import join_room, run_clients


class CliTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(start_cluster())

    def get_output(self, *arguments: str) -> str:
        result = self.cluster.run_cli(*arguments)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def get_json(self, *arguments: str) -> Any:
        return json.loads(self.get_output(*arguments, "--json"))

    def test_sets_the_song_and_controls_a_member(self) -> None:
        room_id = self.get_json("room", "create")["room_id"]
        self.get_output("room", "set-song", room_id, "own", "--duration-s=1.01", "--track-hash=h")
        self.assertEqual(self.get_json("room", "show", room_id)["song"],
                         {"id": "own", "track_hash": "h", "frame_count": 51})
        self.assertIn("--duration-s", self.cluster.run_cli("room", "set-song", room_id, "x").stderr)
        join_room(self.cluster, room_id, "Zoë")

        def get_members() -> list[tuple[bool, float]]:
            members = self.get_json("room", "show", room_id)["members"]
            return [(member["is_muted"], member["gain_db"]) for member in members]

        user_id = self.get_json("room", "show", room_id)["members"][0]["user_id"]
        self.get_output("room", "mute", room_id, user_id)
        self.get_output("room", "gain", room_id, user_id, "-6.5")
        self.assertEqual(get_members(), [(True, -6.5)])
        self.get_output("room", "unmute", room_id, user_id)
        for gain_db in ("13", "nan"):
            self.assertEqual(
                self.cluster.run_cli("room", "gain", room_id, user_id, gain_db).returncode, 2)
        self.assertEqual(get_members(), [(False, -6.5)])
        self.get_output("room", "remove", room_id, user_id)
        self.assertEqual(get_members(), [])

    def test_records_exports_and_deletes_a_take(self) -> None:
        room_id = self.get_json("room", "create", "--seats", "2")["room_id"]
        singer = join_room(self.cluster, room_id, "Zoë")
        with run_clients(singer):
            self.assertIn('"Zoë"', self.get_output("room", "show", room_id))
            self.get_output("room", "seek", room_id, "1.5")
            self.assertIn("from 1.50 s", self.get_output("room", "play", room_id))
            wait_until(lambda: singer.saved_end >= 10)
            self.get_output("room", "pause", room_id)
            self.assertEqual(self.get_json("room", "show", room_id)["playback"], "paused")
            self.get_output("room", "stop", room_id)
            take_id = self.get_json("take", "list", room_id)[0]["take_id"]
            output_directory = self.cluster.directory / "export"
            self.get_output("take", "export", take_id, "--output-dir", str(output_directory),
                            "--gain-db", "Zoë=-3")

        self.assertEqual({path.name for path in output_directory.iterdir()},
                         {"Zoë.wav", "mix.wav", "manifest.json"})
        take = self.get_json("take", "show", take_id)
        self.assertEqual(json.loads((output_directory / "manifest.json").read_text()), take)
        with wave.open(str(output_directory / "Zoë.wav")) as stem:
            self.assertEqual(stem.getparams()[:4], (1, 2, 48000, take["frame_count"] * 960))
            self.assertFalse(any(stem.readframes(72000)))
            self.assertTrue(any(stem.readframes(stem.getnframes())))
        rendition_path = self.cluster.directory / "song.wav"
        self.get_output("take", "render", take_id, f"--output={rendition_path}")
        with wave.open(str(rendition_path)) as rendition:
            self.assertEqual(rendition.getparams()[:3], (2, 2, 48000))
            self.assertTrue(any(rendition.readframes(rendition.getnframes())))
        for path, cause in ((rendition_path, "--overwrite"), (output_directory, "regular file"),
                            (output_directory / "song.aiff", "format must be")):
            render = self.cluster.run_cli("take", "render", take_id, f"--output={path}")
            self.assertEqual(render.returncode, 2)
            self.assertIn(cause, render.stderr)
        arguments = ["take", "export", take_id, f"--output-dir={output_directory}"]
        export = self.cluster.run_cli(*arguments)
        self.assertEqual(export.returncode, 2)
        self.assertIn("exists; pass --overwrite", export.stderr)
        segment = take["stems"][0]["ranges"][0]["segment"]
        self.get_output(*arguments, "--overwrite", f"--pass=Zoë={segment}:1.5-2")
        export = self.cluster.run_cli(*arguments, "--overwrite", f"--pass=Zoë={segment}:0-1")
        self.assertIn("has no frames in pass", export.stderr)
        # /dev/null accepts the write and refuses the sync.
        (output_directory / "manifest.json").unlink()
        (output_directory / "manifest.json").symlink_to("/dev/null")
        export = self.cluster.run_cli(*arguments, "--overwrite")
        self.assertEqual(export.returncode, 1)
        self.assertIn("cannot sync", export.stderr)
        self.get_output("room", "close", room_id)
        self.assertIn(take_id, self.get_output("user", "takes", "Zoë"))
        self.get_output("take", "delete", take_id)
        self.assertEqual(self.get_json("take", "list", room_id), [])

    def test_a_failed_write_to_standard_output_exits_with_1(self) -> None:
        command = [os.environ["CUCKOO_PROGRAM"], "room", "create",
                   "--config", str(self.cluster.directory / "client.toml")]
        with open("/dev/full", "w") as full_device:
            result = subprocess.run(command, stdout=full_device, stderr=subprocess.PIPE, text=True)
            self.assertEqual(result.returncode, 1)
            self.assertIn("cannot write to standard output", result.stderr)
            result = subprocess.run(command, stdout=full_device, stderr=full_device)
            self.assertEqual(result.returncode, 1)

    def test_interrupted_export_leaves_no_file(self) -> None:
        room_id = self.get_json("room", "create", "--seats", "2")["room_id"]
        singer = join_room(self.cluster, room_id, "ann")
        with run_clients(singer):
            self.get_output("room", "seek", room_id, "14000")
            self.get_output("room", "play", room_id)
            wait_until(lambda: singer.saved_end >= 10)
            self.get_output("room", "stop", room_id)
            wait_until(lambda: self.get_json("take", "list", room_id)[0]["state"] == "finished")
        output_directory = self.cluster.directory / "interrupted"
        with subprocess.Popen([
                os.environ["CUCKOO_PROGRAM"], f"--config={self.cluster.directory}/client.toml",
                "take", "export", self.get_json("take", "list", room_id)[0]["take_id"],
                f"--output-dir={output_directory}", "--stem-format=opus", "--mix-format=opus",
        ]) as export:
            wait_until(lambda: any(output_directory.glob(".*")))
            export.terminate()
        self.assertEqual(list(output_directory.iterdir()), [])
        self.assertEqual(export.returncode, 1)

    def test_export_retries_an_unavailable_take(self) -> None:
        # One call makes three attempts at a single URL.
        responses = [(503, "unavailable")] * 3 + [(404, "not_found")]

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                status, code = responses.pop(0)
                body = json.dumps({"error": {"code": code, "message": f"mock {code}"}}).encode()
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            directory = self.cluster.directory / "mock"
            directory.mkdir()
            (directory / "client.toml").write_text(
                f'coordinators = ["http://127.0.0.1:{server.server_port}"]\n'
                f'api_key = "{self.cluster.api_key}"\n')
            result = Cluster(directory).run_cli(
                "take", "export", "0123456789abcdef-1", f"--output-dir={directory}")
            server.shutdown()
        self.assertEqual(result.returncode, 1)
        self.assertRegex(result.stderr, "retrying: .*mock unavailable\n.*mock not_found")

    def test_export_does_not_retry_without_a_coordinator(self) -> None:
        directory = self.cluster.directory / "unreachable"
        directory.mkdir()
        with socket.socket() as reservation:
            reservation.bind(("127.0.0.1", 0))
            (directory / "client.toml").write_text(
                f'coordinators = ["http://127.0.0.1:{reservation.getsockname()[1]}"]\n'
                f'api_key = "{self.cluster.api_key}"\n')
            result = Cluster(directory).run_cli(
                "take", "export", "0123456789abcdef-1", f"--output-dir={directory}")
        self.assertEqual(result.returncode, 1)
        self.assertIn("refused", result.stderr)
        self.assertNotIn("retrying", result.stderr)

    def test_up_keeps_a_foreign_client_file(self) -> None:
        client_file = self.cluster.directory / "foreign" / "client.toml"
        client_file.parent.mkdir()
        client_file.write_text("# mine")
        result = self.cluster.run_cli("up", "--base-port=0", f"--data-dir={client_file.parent}")
        self.assertIn("was not written by `cuckoo up`", result.stderr)
        self.assertEqual(client_file.read_text(), "# mine")

    def test_drain_moves_a_room(self) -> None:
        room = self.get_json("room", "create")
        self.assertEqual(self.get_json("node", "drain", room["primary"])["state"], "drained")
        self.assertNotEqual(self.get_json("room", "show", room["room_id"])["primary"],
                            room["primary"])
        self.assertIn(room["room_id"], [item["room_id"] for item in self.get_json("room", "list")])
        self.assertIn(room["primary"], self.get_output("status"))

    def test_errors_name_the_cause(self) -> None:
        absent_room_id = "0123456789abcdef"
        for arguments, expected_status, expected_text in (
            (["room", "show", "party"], 2, "room id"),
            (["room", "create", "--seats", "9"], 2, "from 2 to 8"),
            (["room", "seek", absent_room_id, "nan"], 2, "seconds"),
            (["room", "play", absent_room_id], 1, "does not exist"),
            (["take", "show", absent_room_id + "-1"], 1, absent_room_id + "-1"),
            (["node", "drain", "mixer-99"], 1, "mixer-99"),
        ):
            result = self.cluster.run_cli(*arguments)
            self.assertEqual(result.returncode, expected_status, arguments)
            self.assertIn(expected_text, result.stderr)


if __name__ == "__main__":
    unittest.main()
