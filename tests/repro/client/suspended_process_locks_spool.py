"""A background task that shares the spool is suspended while it recovers files.

strace sends it SIGSTOP at its first flock. A second process then calls cuckoo_upload_spool with
timeout_ms 1000, and a third calls cuckoo_create_spooled_client.

Right: the upload returns within 3 s and the creation within 15 s, with any result.
Control: the first process is suspended at its first connect, which follows the recovery.
"""

import os
import signal
import subprocess

import client_app
import stage


def call_with_timeout(app, timeout_s, *call):
    try:
        return app.call_device(*call, timeout_s=timeout_s)
    except TimeoutError:
        return None


def run_scenario(cluster, system_call):
    spool_directory = cluster.directory / f"phone-{system_call}"
    trace_path = cluster.directory / f"{system_call}.trace"
    trace_path.touch()
    room, _ = client_app.fill_spool(cluster, spool_directory, 3)
    uploader = client_app.App(cluster, spool_directory=spool_directory)
    singer = client_app.App(cluster, room.create_ticket("singer"), spool_directory=spool_directory)
    tracer = subprocess.Popen(
        ["strace", "-f", "-o", trace_path, "-e", f"inject=/^{system_call}:signal=STOP:when=1"]
        + [cluster.prefix / "bin/cuckoo", "upload", "--spool-dir", spool_directory],
        env={**os.environ, "CUCKOO_CONFIG": str(cluster.config_path)},
        start_new_session=True,
    )
    try:
        stage.wait_until(lambda: "stopped by SIGSTOP" in trace_path.read_text(), 20, "SIGSTOP")
        upload, creation = stage.map_in_parallel(
            lambda arguments: call_with_timeout(*arguments),
            [(uploader, 15, "upload_spool", 1000), (singer, 15, "start_client")],
        )
    finally:
        os.killpg(tracer.pid, signal.SIGKILL)
    return bool(upload and upload["duration_s"] < 3 and creation), (
        f"cuckoo_upload_spool with timeout_ms 1000: {upload or 'no return in 15 s'}; "
        f"cuckoo_create_spooled_client: {creation or 'no return in 15 s'}"
    )


def check_case(cluster):
    control, case = stage.map_in_parallel(
        lambda system_call: run_scenario(cluster, system_call), ["connect", "flock"]
    )
    print(f"control: {control[1]}")
    return stage.Verdict(*case, control[0])


if __name__ == "__main__":
    stage.run_case(check_case, 21400, uses_proxy=True)
