"""Restarts nodes and etcd members of a stage.Cluster, and sends requests to a chosen
coordinator."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

import psutil

import stage

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send_request(cluster, path, body=None, url=None, method=None, headers=None, timeout_s=30):
    """Returns (status, parsed JSON or bytes). The status is 0 if no response arrived."""
    request = urllib.request.Request(
        (url or cluster.api_url) + path,
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {cluster.api_key}", **(headers or {})},
        method=method,
    )
    try:
        try:
            response = OPENER.open(request, timeout=timeout_s)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            content = response.read()
            is_json = "json" in response.headers.get_content_type()
            return response.status, json.loads(content) if is_json else content
    except Exception as error:
        return 0, repr(error)


def get_node_config_path(cluster, node_id):
    return cluster.data_directory / node_id / "node.toml"


def read_node_config(cluster, node_id):
    return tomllib.loads(get_node_config_path(cluster, node_id).read_text())


def list_node_ids(cluster, role):
    return sorted(path.name for path in cluster.data_directory.glob(f"{role}-[0-9]*"))


def find_node(cluster, node_id):
    for url in cluster.client_urls:
        status, body = send_request(cluster, "/v1/status", url=url, timeout_s=5)
        if status == 200:
            return next((node for node in body["nodes"] if node["id"] == node_id), None)
    return None


def is_running(pid):
    try:
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


def is_node_ready(cluster, node_id):
    url = "http://" + read_node_config(cluster, node_id)["metrics_listen"]
    return send_request(cluster, "/readyz", url=url, timeout_s=2)[0] == 200


def start_process(cluster, command, environment=None, output=None):
    """Starts a process that cluster.close() ends. Its output goes to `output` or to log_path."""
    descriptor, log_path = tempfile.mkstemp(".log", "process-", cluster.directory)
    process = subprocess.Popen(
        list(map(str, command)),
        env={**os.environ, **(environment or {})},
        stdin=subprocess.DEVNULL,
        stdout=descriptor,
        stderr=descriptor if output is None else output,
        start_new_session=True,
    )
    os.close(descriptor)
    process.log_path = Path(log_path)
    cluster.processes.append(process)
    return process


def stop_process(pid, signal_number=signal.SIGINT):
    os.kill(pid, signal_number)
    stage.wait_until(lambda: not is_running(pid), 30, f"process {pid} to exit")


def start_node(cluster, node_id, *flags, environment=None, output=None, wrapper=()):
    role = node_id.rsplit("-", 1)[0]
    config_path = get_node_config_path(cluster, node_id)
    command = [*wrapper, cluster.prefix / "bin/cuckoo", role, "--config", config_path, *flags]
    return start_process(cluster, command, environment, output)


def wait_until_node_is_up(cluster, node_id, pid):
    def is_up():
        node = find_node(cluster, node_id)
        return (
            node
            and node["pid"] == pid
            and node["state"] == "up"
            and is_node_ready(cluster, node_id)
        )

    stage.wait_until(is_up, 90, f"{node_id} to be up")


def restart_node(cluster, node_id, *flags, **options):
    """Restarts a node from its node.toml. `options` are those of start_node."""
    stop_process(find_node(cluster, node_id)["pid"])
    process = start_node(cluster, node_id, *flags, **options)
    wait_until_node_is_up(cluster, node_id, process.pid)
    return process


class EtcdCluster:
    """The etcd members that `cuckoo up` started."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.commands, self.environments, self.pids = {}, {}, {}
        for child in psutil.Process(cluster.processes[0].pid).children():
            if child.name() != "etcd":
                continue
            command = child.cmdline()
            url = self.get_flag(command, "--advertise-client-urls")
            self.commands[url], self.pids[url] = command, child.pid
            self.environments[url] = {"GOMAXPROCS": "1"}

    @staticmethod
    def get_flag(command, name):
        return next(flag for flag in command if flag.startswith(name + "=")).split("=", 1)[1]

    def run_etcdctl(self, *arguments, urls=None):
        config = read_node_config(self.cluster, "coordinator-0")
        command = [
            "etcdctl",
            "--endpoints=" + ",".join(urls or self.commands),
            "--cacert=" + config["etcd_ca_file"],
            "--cert=" + config["etcd_cert_file"],
            "--key=" + config["etcd_key_file"],
            *arguments,
        ]
        environment = {**os.environ, "ETCDCTL_API": "3", "NO_PROXY": "*", "no_proxy": "*"}
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=30)

    def get_statuses(self):
        output = self.run_etcdctl("endpoint", "status", "-w", "json").stdout
        return {entry["Endpoint"]: entry["Status"] for entry in json.loads(output or "[]") or []}

    def get_revision(self):
        return max(status["header"]["revision"] for status in self.get_statuses().values())

    def find_leader_url(self):
        for url, status in self.get_statuses().items():
            if status.get("leader") == status["header"]["member_id"]:
                return url
        return None

    def is_compacted(self, revision):
        return "compacted" in self.run_etcdctl("get", "probe", f"--rev={revision}").stderr

    def get_data_directory(self, url):
        return Path(self.get_flag(self.commands[url], "--data-dir"))

    def stall_log_syncs(self, url, is_stalled=True):
        """Returns a context in which the member's syncs of its Raft log hang, or are only
        traced."""
        paths = list(self.get_data_directory(url).glob("member/wal/*.wal"))
        injection = "delay_enter=300s" if is_stalled else None
        return inject_fault(self.cluster, self.pids[url], "fdatasync,fsync", injection, paths)

    def stop_member(self, url, signal_number):
        stop_process(self.pids[url], signal_number)

    def start_member(self, url):
        self.pids[url] = start_process(self.cluster, self.commands[url], self.environments[url]).pid

    def replace_cluster(self):
        """Starts a new, empty etcd cluster at the same addresses (docs/runbooks/etcd-lost.md)."""
        for url in self.pids:
            self.stop_member(url, signal.SIGKILL)
        for url in self.pids:
            shutil.rmtree(self.get_data_directory(url) / "member")
        for url in self.pids:
            self.start_member(url)
        self.wait_until_healthy()

    def wait_until_healthy(self):
        stage.wait_until(
            lambda: self.run_etcdctl("endpoint", "health").returncode == 0, 60, "a healthy etcd"
        )


def record_take(cluster, room, duration_s=3, user_ids=("ann",)):
    """Sings for duration_s in `room`, and returns the finished take."""
    voice_path = cluster.directory / f"voice-{duration_s}.wav"
    if not voice_path.exists():
        stage.write_wav(voice_path, stage.make_voice(duration_s))
    room.send_command("set_song", song={"id": "song", "frame_count": duration_s * stage.FRAME_RATE})
    singers = [room.join_cli("sing", user_id, "--input", voice_path) for user_id in user_ids]
    room.play_song()
    take = room.wait_for_take(duration_s + 60)
    for singer in singers:
        singer.wait(30)
    return take


# libfaketime also shifts Asio's monotonic timerfd, which stops a node's timers.
WALL_CLOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>

static int (*read_real_clock)(clockid_t, struct timespec*);
/* The wall clock's offset in seconds, and the monotonic clock's lag in nanoseconds. */
static volatile int64_t* offsets;

int clock_gettime(clockid_t clock, struct timespec* value) {
  if (!offsets) {
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    offsets = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("WALL_CLOCK_FILE"), O_RDONLY), 0);
  }
  const int result = read_real_clock(clock, value);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) value->tv_sec += offsets[0];
  if (clock == CLOCK_MONOTONIC && offsets[1] != 0) {
    const int64_t time_ns = value->tv_sec * 1000000000 + value->tv_nsec - offsets[1];
    *value = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
  }
  return result;
}

int gettimeofday(struct timeval* restrict value, void* restrict zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  *value = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* value) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (value) *value = now.tv_sec;
  return now.tv_sec;
}
"""


class WallClock:
    """Offsets the wall clock of the processes that are started with `environment`. Needs cc."""

    def __init__(self, cluster, name):
        self.path = cluster.directory / f"{name}.offset"
        self.path.write_bytes(bytes(16))
        library = cluster.directory / f"{name}-clock.so"
        command = ["cc", "-O2", "-shared", "-fPIC", "-x", "c", "-", "-o", library]
        subprocess.run(command, input=WALL_CLOCK_SOURCE, text=True, check=True)
        self.environment = {"LD_PRELOAD": str(library), "WALL_CLOCK_FILE": str(self.path)}

    def set_offset(self, offset_s):
        with self.path.open("r+b") as file:
            file.write(offset_s.to_bytes(8, sys.byteorder, signed=True))

    def set_monotonic_lag(self, lag_s):
        """Call only while the process is stopped, with at most the time for which it was."""
        with self.path.open("r+b") as file:
            file.seek(8)
            file.write(round(lag_s * 1e9).to_bytes(8, sys.byteorder))


def set_up_flags(*flags):
    """Makes every later stage.Cluster pass `flags` to `cuckoo up`."""
    start_cli = stage.Cluster.start_cli

    def start_cli_with_flags(cluster, *arguments, **options):
        return start_cli(cluster, *arguments, *(flags if arguments[0] == "up" else ()), **options)

    stage.Cluster.start_cli = start_cli_with_flags


@contextlib.contextmanager
def inject_fault(cluster, pid, system_calls, injection=None, paths=()):
    """Applies strace's `injection` to system_calls of process `pid`; with `paths`, only on
    those."""
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", pid, "-e", f"trace={system_calls}"]
    command += [f"--trace-path={path}" for path in paths]
    if injection:
        command += ["-e", f"inject={system_calls}:{injection}"]
    tracer = start_process(cluster, command)
    status_path = Path(f"/proc/{pid}/status")
    stage.wait_until(
        lambda: f"TracerPid:\t{tracer.pid}\n" in status_path.read_text(), 10, "strace to attach"
    )
    try:
        yield
    finally:
        tracer.kill()
        tracer.wait()
