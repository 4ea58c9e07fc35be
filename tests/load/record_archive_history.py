#!/usr/bin/python3
"""Records what clients of finished takes send and receive while nodes and MinIO fail.

Three periods of random faults each end with an audit of every take on a healthy cluster. Between
them, under load, etcd is lost and recovered, and then the whole cluster is replaced by an empty one
on the same bucket. check_archive_history.py checks the record. PREFIX/bin must have minio, as after
scripts/test-regression.
"""

import argparse
import base64
import concurrent.futures
import contextlib
import datetime
import io
import math
import os
import random
import re
import shutil
import signal
import struct
import threading
import time
import traceback
import wave
from pathlib import Path

from archive_clients import Clients, WebhookReceiver
from support.cluster import UNUSED_PORT, format_toml
from support.minio import PORT, Minio
from support.polling import poll_until, wait_until
from testbed import Testbed

NODE_COUNTS = {"etcd_count": 3, "store_count": 4, "mixer_count": 3, "coordinator_count": 3}
ARCHIVE_KEEP_S = 5
# docs/api.md gives a late upload 30 s to become a revision.
REVISION_TIMEOUT_S = 30
# docs/webhooks.md: the longest delay before a retry is 60 s.
WEBHOOK_TIMEOUT_S = 75


def make_song():
    samples = (struct.pack("<h", int(6000 * math.sin(index / 20))) for index in range(48000 * 90))
    with wave.open(file := io.BytesIO(), "wb") as writer:
        writer.setparams((1, 2, 48000, 0, "NONE", ""))
        writer.writeframes(b"".join(samples))
    return file.getvalue()


class Run:
    def __init__(self, testbed, seed):
        self.testbed, self.generator = testbed, random.Random(f"faults {seed}")
        self.minio = Minio(testbed.sandbox)
        self.firewall = testbed.sandbox.firewall
        self.firewall.ports_by_name["minio"] = [PORT]
        self.receiver = WebhookReceiver(testbed, UNUSED_PORT, os.urandom(32))
        directory = testbed.sandbox.directory / "webhooks"
        directory.mkdir()
        (directory / "app.secret").touch(0o600)
        (directory / "app.secret").write_bytes(b"whsec_" + base64.b64encode(self.receiver.secret))
        (directory / "app.toml").write_text(
            format_toml({"url": f"http://127.0.0.1:{UNUSED_PORT}/", "secret_file": "app.secret"}))
        testbed.settings["coordinator"] = self.minio.get_settings() | {
            "archive_keep_s": ARCHIVE_KEEP_S, "webhook_dir": "webhooks"}
        testbed.start(**NODE_COUNTS)
        song = testbed.api.call("POST", "/v1/songs?title=Song", make_song(),
                                headers={"Content-Type": "audio/wav"})
        self.clients = Clients(
            testbed, seed, {key: song[key] for key in ("id", "track_hash", "frame_count")})
        self.wait_for_webhook_sender()
        self.clients.read_feed()
        self.clients.record_take()

    def read_metrics(self, name):
        return [self.testbed.read_metric(node_id, name)
                for node_id in self.testbed.list_nodes("coordinator")]

    def wait_for_webhook_sender(self):
        wait_until(lambda: any(self.read_metrics('cuckoo_webhook_sender{endpoint="app"}')),
                   "a sender of webhooks")

    def run_action(self, action, *arguments):
        try:
            action(*arguments)
        except (RuntimeError, TimeoutError) as error:
            self.testbed.record("abandoned_action", error=str(error)[:300])

    def run_concurrent_actions(self):
        take, actions = self.clients.choose_concurrent_actions()
        with concurrent.futures.ThreadPoolExecutor(len(actions)) as pool:
            list(pool.map(lambda action: self.run_action(action, take), actions))

    @contextlib.contextmanager
    def repeat_actions(self, entries):
        """Each entry is an action, its number of threads, and the mean pause after it."""
        is_stopped = threading.Event()

        def repeat_action(action, pause_s):
            try:
                while not is_stopped.wait(pause_s * 2 * random.random()):
                    action()
            except Exception:
                self.testbed.record("recorder_error", error=traceback.format_exc())

        threads = [threading.Thread(target=repeat_action, args=(action, pause_s), daemon=True)
                   for action, thread_count, pause_s in entries for _ in range(thread_count)]
        for thread in threads:
            thread.start()
        yield
        is_stopped.set()
        for thread in threads:
            thread.join()

    def apply_load(self):
        clients = self.clients
        entries = [
            (clients.record_take, 8, 0.2), (clients.read_take, 20, 0.2),
            (clients.upload_late_frames, 3, 0.7), (clients.create_link, 2, 0.7),
            (clients.revoke_links, 2, 2), (clients.save_mix, 2, 1), (clients.delete_take, 1, 8),
            (clients.erase_user, 2, 10), (clients.list_takes, 3, 1),
            (clients.read_share_page, 1, 0.5), (clients.read_feed, 1, 0.2),
            (self.run_concurrent_actions, 2, 4)]
        return self.repeat_actions([(lambda action=action: self.run_action(action), *rest)
                                    for action, *rest in entries])

    def inject_fault(self, kind, target):
        testbed, duration_s = self.testbed, self.generator.choice((0.2, 1, 2, 4, 7))
        testbed.record("fault", fault=kind, target=target, duration_s=duration_s)
        process = self.minio.process if target == "minio" else testbed.nodes.get(target)
        with contextlib.ExitStack() as undo:
            if kind == "refuse":
                self.receiver.is_failing = True
                undo.callback(setattr, self.receiver, "is_failing", False)
            elif kind == "pause":
                process.send_signal(signal.SIGSTOP)
                undo.callback(process.send_signal, signal.SIGCONT)
            elif kind == "cut":
                peers = [name for name in self.firewall.ports_by_name
                         if self.generator.random() < 0.7]
                undo.callback(self.firewall.restore_links, self.firewall.cut_links([target], peers))
            elif target == "minio":
                process.kill()
                undo.callback(self.minio.restart)
            else:
                testbed.stop_node(target, signal.SIGINT if kind == "restart" else signal.SIGKILL)
                if kind == "wipe":
                    shutil.rmtree(testbed.get_data_directory(target))
                undo.callback(testbed.start_node, target)
            time.sleep(duration_s)

    def inject_random_faults(self, duration_s):
        """Up to four faults overlap. First, one store loses its disk."""
        def make_entry(roles, kinds, pause_s):
            targets = [name for role in roles for name in self.testbed.list_nodes(role) or [role]]
            return (lambda: self.inject_fault(self.generator.choice(kinds),
                                              self.generator.choice(targets)), 1, pause_s)

        node_kinds = ("kill", "pause", "cut", "restart")
        with self.repeat_actions([make_entry(["coordinator"], node_kinds, 4),
                                  make_entry(["minio"], ("kill", "pause", "cut"), 9),
                                  make_entry(["receiver"], ("refuse",), 20)]):
            self.inject_fault("wipe", self.generator.choice(self.testbed.list_nodes("store")))
            with self.repeat_actions([
                    make_entry(["store", "store", "etcd", "mixer"], node_kinds, 3)]):
                time.sleep(duration_s)

    def wipe_nodes(self, node_ids):
        for node_id in node_ids:
            self.testbed.stop_node(node_id)
        for node_id in node_ids:
            shutil.rmtree(self.testbed.get_data_directory(node_id), ignore_errors=True)

    def recover_cluster(self):
        testbed = self.testbed
        testbed.record("reset_start", reset="recover")
        self.wipe_nodes(testbed.etcd_ids)
        testbed.start_etcd(len(testbed.etcd_ids))
        testbed.wait_for_etcd_leader()
        testbed.sandbox.check_command(
            "cuckoo", "cluster", "recover", "--stores", ",".join(testbed.list_nodes("store")),
            "--config", testbed.get_config_path("coordinator-0"))
        testbed.wait_for_nodes()
        self.wait_for_webhook_sender()
        testbed.record("reset_end", reset="recover")

    def restore_cluster(self):
        self.testbed.record("reset_start", reset="restore")
        self.wipe_nodes(sorted(self.testbed.nodes))
        time.sleep(2)  # MinIO finishes the writes that it has received.
        self.testbed.record("restore", objects=self.list_objects())
        self.testbed.start(**NODE_COUNTS)
        self.wait_for_webhook_sender()
        self.testbed.record("reset_end", reset="restore")

    def list_objects(self):
        """Returns the time of each object's last write, on the history's clock."""
        objects, clock_offset_s = {}, time.monotonic() - time.time()
        while True:
            start_key = next(reversed(objects), "a").replace("/", "%2F")
            page = self.minio.send_request("GET", f"?list-type=2&start-after={start_key}").decode()
            for key, text in re.findall(r"<Key>(.*?)</Key><LastModified>(.*?)<", page):
                objects[key] = datetime.datetime.fromisoformat(text).timestamp() + clock_offset_s
            if "<IsTruncated>true" not in page:
                return objects

    def audit_cluster(self):
        """The waits end early only to save time: the checker judges what was then read."""
        self.testbed.wait_for_nodes()
        takes = list(self.clients.takes)
        self.testbed.record("audit_start", takes=[take.id for take in takes])
        deadline = time.monotonic() + REVISION_TIMEOUT_S
        with concurrent.futures.ThreadPoolExecutor(12) as pool:
            while takes and time.monotonic() < deadline:
                takes = [take for take, is_current in zip(
                    takes, pool.map(self.clients.audit_take, takes)) if not is_current]
                time.sleep(1)
            list(pool.map(self.clients.audit_take, takes))
        self.clients.list_takes("/v1/takes")
        for _ in range(3):
            self.clients.read_feed()
        self.wait_for_webhook_sender()
        poll_until(lambda: time.monotonic() > self.receiver.last_request_time + 2 and not any(
            self.read_metrics('cuckoo_webhook_lag_seconds{endpoint="app"}')), WEBHOOK_TIMEOUT_S)
        self.testbed.record("audit_end", moved_take_counts=self.read_metrics(
            "cuckoo_archive_moved_takes_total"))

    def record_history(self, period_s):
        for reset in (None, self.recover_cluster, self.restore_cluster):
            with self.apply_load():
                if reset:
                    time.sleep(self.generator.uniform(6, 12))
                    reset()
                self.inject_random_faults(period_s)
            self.audit_cluster()
        objects = self.list_objects()
        exit_status, output = self.testbed.sandbox.run_command(
            "cuckoo", "archive", "verify", "--purge", "--config",
            self.testbed.get_config_path("coordinator-0"))
        for node_id in list(self.testbed.nodes):
            self.testbed.stop_node(node_id)
        self.testbed.record("end", objects=objects, exit_status=exit_status, output=output[-500:])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=Path, help="install prefix of the build under test")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--period-s", type=float, default=60, help="length of a period of faults")
    arguments = parser.parse_args()
    print(f"seed {arguments.seed}", flush=True)
    with contextlib.closing(Testbed(arguments.prefix, arguments.output_directory)) as testbed:
        Run(testbed, arguments.seed).record_history(arguments.period_s)


if __name__ == "__main__":
    main()
