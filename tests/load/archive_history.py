"""Reads and indexes a record of record_archive_history.py."""

import collections
import hashlib
import math
import re
import urllib.parse
from types import SimpleNamespace

# A download is recorded as one hash for each block of this size.
BLOCK_BYTES = 16 << 10
TAKE_PATH = re.compile(r"/v1/takes/([0-9a-f]{16}-\d+)(.*)")


def make_packet(take_id, user_id, frame_index):
    """Returns the Opus packet of 20 ms that the user sings at that position."""
    return b"\xf8" + hashlib.shake_128(f"{take_id} {user_id} {frame_index}".encode()).digest(79)


def get_room_id(take_id):
    return take_id.split("-")[0]


def parse_call(record):
    """`effect_end` is the time after which the request can no longer take effect."""
    call = SimpleNamespace(**{"body": {}, "text": "", "block_hashes": None, **record})
    target = urllib.parse.urlsplit(call.path)
    query = dict(urllib.parse.parse_qsl(target.query))
    match = TAKE_PATH.fullmatch(target.path)
    call.take_id, call.route = match.groups() if match else (query.get("take"), target.path)
    call.token, call.revision, call.end = query.get("token"), query.get("revision"), call.t
    call.is_success = 200 <= call.status < 300
    # The page itself is served for any link.
    call.shows_take = "og:description" in call.text if call.route == "/share" else call.is_success
    call.may_have_effect = not call.is_refused and call.status in (0, 200, 201, 412, 504)
    call.effect_end = math.inf if call.status in (0, 504) else call.end
    return call


class History:
    def __init__(self, records):
        self.records = collections.defaultdict(list)
        for record in records:
            self.records[record["k"]].append(
                parse_call(record) if record["k"] == "call" else SimpleNamespace(**record))
        self.calls = self.records["call"]
        self.take_calls = collections.defaultdict(list)
        self.erasures = collections.defaultdict(list)
        for call in self.calls:
            if call.take_id:
                self.take_calls[call.take_id].append(call)
            elif call.method == "DELETE" and call.may_have_effect:
                self.erasures[call.route.removeprefix("/v1/users/")].append(call)
        self.joins = collections.defaultdict(dict)  # By room id and member id.
        for join in self.records["join"]:
            self.joins[join.room][join.member] = join
        (restore,) = self.records["restore"]
        self.restore_time = restore.t
        self.restored_revisions = collections.Counter()
        for key in restore.objects:
            if match := re.fullmatch(r"archive/takes/(\w+)/(\d+)/revision-(\d+)\.json", key):
                self.restored_revisions[f"{match[1]}-{int(match[2])}"] = int(match[3])
        self.views = {take_id: [call for call in self.list_calls(take_id, "GET", "")
                                if call.body.get("state") == "finished"]
                      for take_id in self.take_calls}

    def list_calls(self, take_id, method, route):
        return [call for call in self.take_calls.get(take_id, [])
                if (call.method, call.route) == (method, route)]

    def find_deletion(self, take_id):
        """Returns the first that succeeded, or None."""
        return next((call for call in self.list_calls(take_id, "DELETE", "") if call.is_success),
                    None)

    def find_erasure(self, join):
        """Returns the first complete one that started after the join, or None."""
        return next((call for call in self.erasures.get(join.user, [])
                     if call.body.get("is_complete") and call.start > join.t), None)

    def get_first_erasure_start(self, user_id):
        return min((call.start for call in self.erasures.get(user_id, [])), default=math.inf)

    def find_lifetime(self, take_id):
        """Returns the interval in which the take must be readable. A restore keeps a copied one."""
        end_time = min((call.start for call in self.list_calls(take_id, "DELETE", "")
                        if call.may_have_effect), default=math.inf)
        start_time = min((view.end for view in self.views.get(take_id, [])), default=math.inf)
        if not self.restored_revisions[take_id]:
            is_earlier = start_time < self.restore_time
            return start_time, min(end_time, self.restore_time) if is_earlier else end_time
        return min(start_time, self.restore_time), end_time
