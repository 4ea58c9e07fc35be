"""Additions to stage.py for the room and mixer scripts."""

import contextlib
import ctypes
import json
import os
import secrets
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import stage

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_ALL = 0x40000000


def send_request(cluster, path, body=None, token=None, headers=None):
    """Returns the HTTP status and the body, parsed if it is JSON."""
    request = urllib.request.Request(
        cluster.api_url + path,
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {token or cluster.api_key}", **(headers or {})},
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = opener.open(request, timeout=60)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        content = response.read()
        is_json = "json" in response.headers.get_content_type()
        return response.status, json.loads(content) if is_json else content


def join_over_http(cluster, ticket, instance_id=None, **fields):
    """Takes a seat without opening a media session. Returns the status and the body."""
    body = {"instance_id": instance_id or secrets.token_hex(8), "protocol_version": 2, **fields}
    return send_request(cluster, "/v1/member/join", body, ticket)


def add_up_arguments(*up_arguments):
    """Makes every later `cuckoo up` of a stage.Cluster take up_arguments too."""
    start_cli = stage.Cluster.start_cli

    def start_cli_with_arguments(cluster, *arguments, **options):
        extra_arguments = up_arguments if arguments[0] == "up" else ()
        return start_cli(cluster, *arguments, *extra_arguments, **options)

    stage.Cluster.start_cli = start_cli_with_arguments


def list_role(cluster, role):
    return [node for node in cluster.list_nodes() if node["role"] == role]


def get_node(cluster, node_id):
    return next(node for node in cluster.list_nodes() if node["id"] == node_id)


def has_exited(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
    except OSError:
        return True


def stop_process(pid, signal_number=signal.SIGKILL):
    os.kill(pid, signal_number)
    stage.wait_until(lambda: has_exited(pid), 70, f"the exit of process {pid}")


def start_mixer(cluster, node_id, *arguments):
    config_path = cluster.data_directory / node_id / "node.toml"
    return cluster.start_cli("mixer", "--config", config_path, *arguments)


def wait_for_mixer(cluster, process):
    """Waits until the mixer that runs as process is up and admits rooms."""

    def is_ready():
        return any(
            node["pid"] == process.pid
            and node["state"] == "up"
            and "load" in node
            and not node["load"]["refusal_reason"]
            for node in cluster.list_nodes()
        )

    stage.wait_until(is_ready, 30, f"the mixer with pid {process.pid}")


def measure_tone_level_db(recording, tone_hz, start_time, end_time):
    """Returns the median level of tone_hz in the output, relative to unit gain."""
    amplitudes = stage.measure_amplitudes(recording.get_output(start_time, end_time), [tone_hz])
    return 20 * stage.np.log10(stage.np.median(amplitudes) / stage.VOICE_AMPLITUDE + 1e-6)


def measure_longest_silence_ms(recording, tone_hz, start_time, end_time):
    """Returns the longest run of 20 ms frames in which tone_hz is over 12 dB below unit gain."""
    amplitudes = stage.measure_amplitudes(recording.get_output(start_time, end_time), [tone_hz])
    longest_count = count = 0
    for amplitude in amplitudes[:, 0]:
        count = count + 1 if amplitude < stage.VOICE_AMPLITUDE / 4 else 0
        longest_count = max(longest_count, count)
    return 20 * longest_count


def read_command_line(pid):
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]


def kill_processes(pids):
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    stage.wait_until(lambda: all(map(has_exited, pids)), 20, f"the exit of processes {pids}")


def call_ptrace(request, thread_id):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.ptrace(ctypes.c_long(request), ctypes.c_long(thread_id), None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request:#x} of {thread_id} failed")


@contextlib.contextmanager
def stop_threads(thread_ids):
    """Stops these threads during the block. The other threads of their processes run on."""
    with contextlib.ExitStack() as stack:
        for thread_id in thread_ids:
            call_ptrace(PTRACE_SEIZE, thread_id)
            call_ptrace(PTRACE_INTERRUPT, thread_id)
            os.waitpid(thread_id, WAIT_ALL)
            stack.callback(call_ptrace, PTRACE_DETACH, thread_id)
        yield


def enter_network_namespace():
    """Executes the script again in a new network namespace, unless that has been done."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault("CUCKOO_OUTER_NETWORK_NAMESPACE", namespace) == namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_nft(commands):
    """Requires enter_network_namespace()."""
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)
