"""The promises about finished takes. A check yields (is_correct, evidence) for each case."""

import base64
import collections
import functools
import hashlib
import json
import math
import re
import struct

from archive_history import BLOCK_BYTES, get_room_id, make_packet

CHECKS = {}
AUDIO_ROUTES = ("/mix", "/rendition")


def register_check(function):
    CHECKS[function.__name__.removeprefix("check_")] = function
    return function


def list_reads_after(history, take_id, change):
    return [call for call in history.take_calls[take_id]
            if call.method == "GET" and call.start > change.end and call.status != 0]


def list_members(history):
    return [(take_id, join) for take_id in history.take_calls
            for join in history.joins[get_room_id(take_id)].values()]


def list_positions(stem):
    return [(run["segment"], run["first_frame_index"] + index)
            for run in stem["ranges"] for index in range(run["frame_count"])]


def get_mix_number(call):
    """Returns the fade_out_ms of the saved mix that the response shows, and 0 if none is saved."""
    mix = call.body.get("saved_mix", call.body)["mix"]
    is_automatic = "automatic_mix" in call.body and mix == call.body["automatic_mix"]
    return 0 if is_automatic else mix.get("fade_out_ms", 0)


@register_check
def check_deletion(history):
    deletions = {take_id: deletion for take_id in history.take_calls
                 if (deletion := history.find_deletion(take_id))}
    for take_id, deletion in deletions.items():
        for call in list_reads_after(history, take_id, deletion):
            yield not call.shows_take, (deletion, call)
    for call in history.calls:
        for entry in call.body.get("takes", []):
            deletion = deletions.get(entry["take_id"])
            yield not deletion or call.start < deletion.end, (deletion, call.path, call.start)


@register_check
def check_erased_audio(history):
    for take_id, join in list_members(history):
        if not (erasure := history.find_erasure(join)):
            continue
        former_etags = {
            call.etag for call in history.take_calls[take_id] if call.block_hashes and
            call.route in AUDIO_ROUTES and call.end < history.get_first_erasure_start(join.user)}
        for call in list_reads_after(history, take_id, erasure):
            mix = call.body.get("mix", {})
            has_member = any(entry["member_id"] == join.member
                             for entry in call.body.get("stems", []) + mix.get("singers", []))
            is_own_stem = call.route.split("/")[1:3] == ["stems", str(join.member)]
            yield not (call.is_success and (
                has_member or is_own_stem or call.etag in former_etags)), (erasure, call)


@register_check
def check_erased_id(history):
    """In takes, lists, events and webhooks. A user's name is their id."""
    for reply in history.calls + history.records["webhook"]:
        body = reply.body
        take_items = [body] if "description" in body else body.get("takes", [])
        event_items = [body["data"]] if "data" in body else body.get("events", [])
        for item in take_items + event_items:
            room_id = item.get("room_id") or item.get("take_id", "")[:16]
            for join in history.joins.get(room_id, {}).values():
                if (erasure := history.find_erasure(join)) and reply.start > erasure.end:
                    yield join.user not in json.dumps(item), (erasure, reply)


def find_links(history, take_id):
    """Returns the call that created each token."""
    return {call.body[field]: call for call in history.list_calls(take_id, "POST", "/links")
            for field in ("token", "participant_token") if field in call.body}


@register_check
def check_revocation(history):
    """A revoked link opens nothing, and no other link is refused as revoked."""
    for take_id, calls in history.take_calls.items():
        links = find_links(history, take_id)
        revocations = history.list_calls(take_id, "POST", "/revocations")
        for call in (call for call in calls if call.token and call.status != 0):
            link = links[call.token]
            for revocation in revocations:
                token = revocation.request.get("token")
                is_covered = token == link.body["token"] if token else link.end < revocation.start
                if is_covered and revocation.is_success and revocation.end < call.start:
                    yield not call.shows_take, (link, revocation, call)
                    break
            if "revoked" in str(call.body.get("error")):
                yield any(
                    revocation.may_have_effect and revocation.start < call.end and (
                        revocation.request.get("token") == link.body["token"] or
                        "token" not in revocation.request and revocation.effect_end > link.start)
                    for revocation in revocations), (link, call)


@register_check
def check_link_scope(history):
    for take_id, calls in history.take_calls.items():
        links = find_links(history, take_id)
        for call in (call for call in calls if call.token and call.shows_take):
            link = links[call.token]
            is_raw_audio = call.route.startswith(("/stems", "/mix"))
            yield not (
                is_raw_audio and link.request["is_limited_to_mix"] or
                call.method == "PUT" and call.token == link.body["token"] or
                re.search(r"user-\d{5}", json.dumps(call.body) + call.text)), (link, call)


@register_check
def check_saved_mix(history):
    """A read shows a mix that a save can have written, and that no later save has replaced."""
    for take_id, calls in history.take_calls.items():
        saves = {call.request["fade_out_ms"]: call
                 for call in history.list_calls(take_id, "PUT", "/saved-mix")}
        for call in calls:
            if call.method != "GET" or not call.body.keys() & {"mix", "saved_mix"}:
                continue
            number = get_mix_number(call)
            source = saves.get(number)
            is_written = number == 0 or (
                source and source.may_have_effect and source.start < call.end)
            write_end = source.effect_end if source else -math.inf
            later_saves = [save for save in saves.values()
                           if save.is_success and write_end < save.start and save.end < call.start]
            yield is_written and not later_saves, (source, later_saves, call)


@register_check
def check_mix_precondition(history):
    """Of the saves with one If-Match, at most one succeeds."""
    for take_id in history.take_calls:
        saves_by_etag = collections.defaultdict(list)
        for call in history.list_calls(take_id, "PUT", "/saved-mix"):
            saves_by_etag[call.if_match].append(call)
        for saves in (saves for saves in saves_by_etag.values() if len(saves) > 1):
            yield sum(save.is_success for save in saves) <= 1, saves


@register_check
def check_rendition_follows_mix(history):
    for take_id in history.take_calls:
        saves = history.list_calls(take_id, "PUT", "/saved-mix")
        renditions = [call for call in history.list_calls(take_id, "GET", "/rendition")
                      if call.is_success]
        for save in (save for save in saves if save.is_success):
            if any(other.start < save.start < other.effect_end for other in saves):
                continue  # The other save can come last.
            former_etags = {call.etag for call in renditions if call.end < save.start}
            for call in (call for call in renditions if former_etags and call.start > save.end):
                yield call.etag not in former_etags, (save, call)


@register_check
def check_revision_order(history):
    """Only a restore undoes a revision, and only one that the bucket lacked."""
    for take_id, views in history.views.items():
        for view in (view for view in views if not view.revision):
            is_restored = view.end > history.restore_time
            minimum = max([is_restored and history.restored_revisions[take_id], *(
                other.body["revision"] for other in views
                if other.end < view.start and (other.end > history.restore_time) == is_restored)])
            yield view.body["revision"] >= minimum, (minimum, view)


@register_check
def check_revision_content(history):
    for take_id, views in history.views.items():
        stems = {}
        for view in views:
            number = view.body["revision"]
            is_reused = view.end > history.restore_time and (
                number > history.restored_revisions[take_id])
            for stem in view.body["stems"]:
                first_stem = stems.setdefault((number, is_reused, stem["member_id"]), stem)
                is_requested = view.revision in (None, str(number))
                yield stem == first_stem and is_requested, (first_stem, view)


@register_check
def check_etag(history):
    """One ETag is one string of bytes, on every coordinator and in every range."""
    first_values = {}
    for call in (call for call in history.calls if call.block_hashes):
        match = re.fullmatch(r"bytes (\d+)-\d+/(\d+|\*)", call.range or "")
        first_index = int(match[1]) // BLOCK_BYTES if match else 0
        values = dict(enumerate(call.block_hashes, first_index))
        if not match:
            values["count"] = len(call.block_hashes)
        elif match[2] != "*":  # A FLAC file has no length until it is rendered.
            values["count"] = math.ceil(int(match[2]) / BLOCK_BYTES)
        comparisons = [
            (value, *first_values.setdefault((call.etag, key), (value, call)))
            for key, value in values.items()]
        if any(other is not call for _, _, other in comparisons):
            rivals = [other for value, first_value, other in comparisons if value != first_value]
            yield not rivals, (call, rivals[:1])


@register_check
def check_sung_frames(history):
    """A stem's hash, and each frame that is read, are those of the packets that were sent."""
    @functools.cache
    def hash_stem(take_id, user_id, positions):
        packets = ((position, make_packet(take_id, user_id, position[1])) for position in positions)
        return hashlib.sha256(b"".join(struct.pack(">IIH", *position, len(packet)) + packet
                                       for position, packet in packets)).hexdigest()

    for take_id, calls in history.take_calls.items():
        joins = history.joins[get_room_id(take_id)]
        for call in calls:
            for stem in call.body.get("stems", []):
                positions = tuple(list_positions(stem))
                expected = hash_stem(take_id, joins[stem["member_id"]].user, positions)
                yield stem["sha256"] == expected, call
            for frame in call.body.get("frames", []):
                user_id = joins[frame["member_id"]].user
                expected = make_packet(take_id, user_id, frame["frame_index"])
                yield base64.b64decode(frame["payload"]) == expected, call


def list_audits(history):
    return list(zip(history.records["audit_start"], history.records["audit_end"]))


@register_check
def check_uploads(history):
    """An audit finds every acknowledged upload. A restore loses those that were not yet copied."""
    end_indexes = collections.Counter()
    for upload in history.records["upload_end"]:
        first_index = end_indexes[upload.take, upload.user]
        end_indexes[upload.take, upload.user] = upload.end_index
        member_id = next(join.member for join in history.joins[get_room_id(upload.take)].values()
                         if join.user == upload.user)
        for start, end in list_audits(history):
            views = [view for view in history.views.get(upload.take, [])
                     if start.t < view.start < end.t]
            if not views or start.t < upload.t or upload.t < history.restore_time < start.t:
                continue
            for stem in views[-1].body["stems"]:
                if stem["member_id"] != member_id:
                    continue
                indexes = {index for _, index in list_positions(stem)}
                yield indexes >= set(range(first_index, upload.end_index)), (upload, views[-1])


@register_check
def check_take_presence(history):
    """A take and its singers stay until they are removed, and an audit reads each take."""
    for take_id, calls in history.take_calls.items():
        start_time, end_time = history.find_lifetime(take_id)
        joins = history.joins[get_room_id(take_id)].values()
        for call in calls:
            if call.method != "GET" or not start_time < call.start < call.end < end_time:
                continue
            expected_ids = {join.member for join in joins
                            if call.end < history.get_first_erasure_start(join.user)}
            is_stem_erased = call.route.startswith("/stems/") and (
                int(call.route.split("/")[2]) not in expected_ids)
            if call.revision in (None, "1") and not is_stem_erased:
                yield call.status not in (404, 409), call
            if call.route == "" and call.is_success:
                yield expected_ids <= {stem["member_id"] for stem in call.body["stems"]}, call
    for start, end in list_audits(history):
        for take_id in start.takes:
            is_lost = start.t > history.restore_time and not history.restored_revisions[take_id] \
                and min(join.t for join in history.joins[get_room_id(take_id)].values()) < \
                history.restore_time
            is_deleted = any(call.may_have_effect and call.start < end.t
                             for call in history.list_calls(take_id, "DELETE", ""))
            if not is_lost and not is_deleted:
                yield any(start.t < view.start < end.t for view in history.views[take_id]), take_id


@register_check
def check_copy_before_restore(history):
    """The bucket has what the last audit before the restore has read."""
    audit_time = max(end.t for _, end in list_audits(history) if end.t < history.restore_time)
    for take_id, views in history.views.items():
        numbers = [view.body["revision"] for view in views if view.end < audit_time]
        if numbers and history.find_lifetime(take_id)[1] >= history.restore_time:
            yield history.restored_revisions[take_id] >= max(numbers), take_id


@register_check
def check_lists(history):
    """A list has each take once, in order, and lacks none that it had throughout."""
    lifetimes = {take_id: history.find_lifetime(take_id) for take_id in history.take_calls}
    for listing in history.records["listing"]:
        _, _, kind, owner_id, *_ = f"{listing.path}/".split("/")
        take_ids = [take_id for take_id, _ in listing.entries]
        times = [started_unix_ms for _, started_unix_ms in listing.entries]
        yield len(set(take_ids)) == len(take_ids) and (
            kind == "rooms" or times == sorted(times, reverse=True)), listing
        for take_id, (start_time, end_time) in lifetimes.items():
            user_ids = [join.user for join in history.joins[get_room_id(take_id)].values()]
            is_owned = kind == "takes" or owner_id in (get_room_id(take_id), *user_ids)
            if take_id in take_ids:
                yield is_owned, (take_id, listing)
            elif is_owned and start_time < listing.start and listing.t < min(
                    end_time, history.get_first_erasure_start(owner_id)):
                yield False, (take_id, listing.path, listing.start)


def identify_event(history, event, receive_time):
    """The restored cluster can use the number of a lost revision again."""
    return (*(event.get(key) for key in ("type", "sequence", "take_id", "revision")),
            receive_time > history.restore_time)


def list_deliveries(history):
    """Returns the first acknowledged request for each webhook-id."""
    deliveries = {}
    for request in history.records["webhook"]:
        if request.is_acknowledged:
            deliveries.setdefault(request.id, request)
    return list(deliveries.values())


def find_delivery_deadline(history, time):
    """Returns the end of the next audit, or None if the events of `time` can be lost before it."""
    deadline = min((end.t for start, end in list_audits(history) if start.t > time), default=None)
    is_reset = deadline and any(time < end.t < deadline for end in history.records["reset_end"])
    return None if is_reset else deadline


@register_check
def check_webhooks(history):
    """Each event of the feed is delivered, signed, and in the order of its room."""
    delivered, expected = collections.defaultdict(list), collections.defaultdict(list)
    for request in list_deliveries(history):
        yield request.is_signed, request
        event = request.body["data"]
        delivered[event.get("room_id")].append(
            (identify_event(history, event, request.t), request.t))
    for call in history.calls:
        for event in (event for event in call.body.get("events", []) if int(event["room_id"], 16)):
            expected_identity = identify_event(history, event, call.end)
            expected[event["room_id"]].append(expected_identity)
            if deadline := find_delivery_deadline(history, call.end):
                yield any(identity == expected_identity and time < deadline
                          for identity, time in delivered[event["room_id"]]), event
    for room_id, identities in expected.items():
        indexes = [identities.index(identity) for identity, _ in delivered[room_id]
                   if identities.count(identity) == 1]
        yield indexes == sorted(set(indexes)), (identities, delivered[room_id])
    for take_id, views in history.views.items():
        joins = history.joins[get_room_id(take_id)].values()
        if views and find_delivery_deadline(history, min(join.t for join in joins)):
            yield any(identity[0] == "take_finished"
                      for identity, _ in delivered[get_room_id(take_id)]), take_id
    recovery = history.records["reset_start"][0]
    gap_times = [request.t for request in list_deliveries(history)
                 if request.body["type"] == "events_lost"]
    yield bool(gap_times) and recovery.t < min(gap_times), ("events_lost", gap_times)


@register_check
def check_bucket_purge(history):
    """A removal leaves no object that was written before it. A delayed write is purged later."""
    (end,) = history.records["end"]
    objects_by_take = collections.defaultdict(dict)
    for key, write_time in end.objects.items():
        if match := re.match(r"(?:archive|renditions/v1)/takes/(\w+)[/-](\d+)/", key):
            objects_by_take[f"{match[1]}-{int(match[2])}"][key] = write_time
    for take_id, join in list_members(history):
        removals = []
        if deletion := history.find_deletion(take_id):
            removals.append((deletion.start, r"^(?!.*/tombstone)"))
        if history.find_erasure(join):
            removals.append((history.get_first_erasure_start(join.user),
                             rf"^renditions/|/member-{join.member}-"))
        for start_time, pattern in removals:
            keys = [key for key, write_time in objects_by_take[take_id].items()
                    if write_time < start_time and re.search(pattern, key)]
            yield not keys, (join, keys)
    yield end.exit_status == 0, end.output


@register_check
def check_failures(history):
    """No request fails for good, and no process ends by itself."""
    for call in history.calls:
        yield call.status in (0, 200, 201, 206, 403, 404, 409, 412, 416, 429, 503, 504) or (
            call.status == 400 and call.route == "/links" and "user_id" in call.request), call
    for record in history.records["node_exit"] + history.records["recorder_error"]:
        yield False, record
