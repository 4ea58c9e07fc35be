"""`cuckoo upload` cannot open or list the subdirectory of the spool that has the frames.

"other user": root ran `cuckoo upload` on a user's spool while offline, as with sudo. That moved the
files into a subdirectory of root with mode 0700. The user then uploads online.
"list error": getdents64 fails with EIO (injected by strace).

Right: the upload saves the frames, or does not exit with 0. Control: the user runs both uploads.
The script needs root.
"""

import json
import os
import shutil
import subprocess

import client_app
import stage

USER_ID = 65534


def run_upload(directory, urls, user_id, wrapper=()):
    """Returns the exit status and the output of an upload of directory / "spool"."""
    config_path = directory / "client.toml"
    config_path.write_text(f"coordinators = {json.dumps(urls)}\n")
    options = ["--config", config_path, "--spool-dir", directory / "spool", "--timeout-s", "5"]
    process = subprocess.run(
        [*wrapper, directory.parent / "cuckoo", "upload", *options],
        user=user_id,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=60,
    )
    return process.returncode, process.stdout.strip()


def run_scenario(cluster, name):
    directory = cluster.directory / name.replace(" ", "-")
    room, status = client_app.fill_spool(cluster, directory / "spool", 5)
    subprocess.run(["chown", "-R", str(USER_ID), directory], check=True)
    closed_url = f"http://{stage.LOOPBACK}:{cluster.base_port + 79}"
    run_upload(directory, [closed_url], 0 if name == "other user" else USER_ID)
    injection = ["strace", "-f", "-o", os.devnull, "-e", "inject=getdents64:error=EIO"]
    wrapper = injection if name == "list error" else []
    outcome = run_upload(directory, cluster.client_urls, USER_ID, wrapper)
    client_app.wait_for_completeness(room, 3)
    captured_count = status["saved_frame_count"] + status["unsaved_frame_count"]
    missing_count = captured_count - len(room.list_stored_frames("singer"))
    is_correct = missing_count == 0 or (outcome[0] != 0 and name != "control")
    return is_correct, f"{name}: {outcome}, {missing_count} of {captured_count} frames missing"


def check_case(cluster):
    cluster.directory.chmod(0o755)
    shutil.copy(cluster.prefix / "bin/cuckoo", cluster.directory)
    control, *cases = stage.map_in_parallel(
        lambda name: run_scenario(cluster, name), ["control", "other user", "list error"]
    )
    print(control[1])
    figure = "; ".join(case[1] for case in cases)
    return stage.Verdict(all(case[0] for case in cases), figure, control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21300, uses_proxy=True)
