"""For each of archive_checks.CHECKS, a change of a History that the check must find."""

import copy

from archive_checks import get_mix_number, list_deliveries, list_members
from archive_history import get_room_id


def repeat_stale_read(history, read, change):
    """Repeats the response of `read` just after `change`, as a stale cache would."""
    call = copy.copy(read)
    call.start, call.end = change.end + 0.001, change.end + 0.002
    history.calls.append(call)
    history.take_calls[call.take_id].append(call)
    if read in history.views[call.take_id]:
        history.views[call.take_id].append(call)


def repeat_first_stale_read(history, changes, is_suitable):
    """changes has pairs of a take id and a call. is_suitable gets an earlier read and the call."""
    read, change = next(
        (read, change) for take_id, change in changes if change and change.is_success
        for read in history.take_calls[take_id] if read.method == "GET" and read.is_success and
        read.end < change.start and is_suitable(read, change))
    repeat_stale_read(history, read, change)


def list_changes(history, method, route):
    return [(take_id, call) for take_id in history.take_calls
            for call in history.list_calls(take_id, method, route)]


def list_first_erasures(history):
    return [(take_id, erasure) for take_id, join in list_members(history)
            if (erasure := history.find_erasure(join)) and
            erasure.start == history.get_first_erasure_start(join.user)]


def list_first_saves(history):
    return [(take_id, next(iter(history.list_calls(take_id, "PUT", "/saved-mix")), None))
            for take_id in history.take_calls]


def list_views(history):
    return [view for views in history.views.values() for view in views if view.body["stems"]]


def show_user_id(history):
    next(call for call in history.calls if call.token and call.shows_take).text = "user-00001"


def accept_rival_save(history):
    take_id, save = next(entry for entry in list_changes(history, "PUT", "/saved-mix")
                         if entry[1].is_success)
    history.take_calls[take_id].append(copy.copy(save))


def undo_revision(history):
    changes = [(view.take_id, view) for view in list_views(history)
               if view.body["revision"] > 1 and view.end < history.restore_time - 10]
    repeat_first_stale_read(history, changes, lambda read, _: (
        read.route == "" and not read.revision and read.body["revision"] == 1))


def change_stem(history):
    view = copy.deepcopy(list_views(history)[0])
    view.body["stems"][0]["sha256"] = "0" * 64
    history.views[view.take_id].append(view)
    history.take_calls[view.take_id].append(view)


def change_download(history):
    call = copy.deepcopy(next(call for call in history.calls if call.block_hashes))
    call.block_hashes[-1] ^= 1
    history.calls.append(call)


def drop_last_frames(history):
    take_id = next(view.take_id for view in list_views(history)
                   if view.start > history.records["audit_start"][0].t and
                   view.end < history.records["audit_end"][0].t)
    for view in history.views[take_id]:
        for stem in view.body["stems"]:
            stem["ranges"][-1]["frame_count"] -= 1


def hide_take(history):
    views = next(views for views in history.views.values()
                 if len(views) > 1 and views[0].end < views[-1].start and not views[-1].revision and
                 views[-1].end < history.find_lifetime(views[0].take_id)[1])
    views[-1].status = 404


def drop_list_entry(history):
    audit = history.records["audit_start"][0]
    next(listing for listing in history.records["listing"] if listing.start > audit.t).entries.pop()


def swap_webhooks(history):
    first, second = [request for request in list_deliveries(history) if request.body["data"].get(
        "room_id") == get_room_id(list_views(history)[0].take_id)][:2]
    first.body, second.body = second.body, first.body


def keep_deleted_object(history):
    take_id = next(filter(history.find_deletion, history.take_calls))
    history.records["end"][0].objects[f"renditions/v1/takes/{take_id}/state/file.0"] = 0


MUTATIONS = {
    "deletion": lambda history: repeat_first_stale_read(
        history, list_changes(history, "DELETE", ""), lambda read, _: read.block_hashes),
    "erased_audio": lambda history: repeat_first_stale_read(
        history, list_first_erasures(history), lambda read, _: read.route == "/rendition"),
    "erased_id": lambda history: repeat_first_stale_read(
        history, list_first_erasures(history), lambda read, _: read.route == "" and not read.token),
    "revocation": lambda history: repeat_first_stale_read(
        history, list_changes(history, "POST", "/revocations"),
        lambda read, change: read.token and read.shows_take and
        read.token == change.request.get("token")),
    "link_scope": show_user_id,
    "saved_mix": lambda history: repeat_first_stale_read(
        history, list_first_saves(history),
        lambda read, _: read.route == "/saved-mix" and get_mix_number(read) == 0),
    "mix_precondition": accept_rival_save,
    "rendition_follows_mix": lambda history: repeat_first_stale_read(
        history, [(take_id, save) for take_id, save in list_first_saves(history)
                  if len(history.list_calls(take_id, "PUT", "/saved-mix")) == 1],
        lambda read, _: read.route == "/rendition"),
    "revision_order": undo_revision,
    "revision_content": change_stem,
    "etag": change_download,
    "sung_frames": change_stem,
    "uploads": drop_last_frames,
    "take_presence": hide_take,
    "copy_before_restore": lambda history: history.restored_revisions.subtract(
        list(history.restored_revisions)),
    "lists": drop_list_entry,
    "webhooks": swap_webhooks,
    "bucket_purge": keep_deleted_object,
    "failures": lambda history: setattr(history.calls[-1], "status", 500),
}
