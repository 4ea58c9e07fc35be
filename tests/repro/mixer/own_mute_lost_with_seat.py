"""A member mutes themself with set_muted, and their app is then suspended for over 60 s.

The seat times out. When the app continues, libcuckoo resumes the session by itself. Nobody sends
an unmute. This is run for a singer and for a host.

Right: the member is still muted, so is neither heard nor saved. Controls: a suspension of 20 s,
and a mute by the backend with the long suspension.
"""

import time

import room_support
import stage

TONE_HZ = 450
MAX_LEVEL_DB = -37
# Each scenario is (the member's role, whether the member sends the mute, the suspension in s).
CASES = {"singer": ("singer", True, 70), "host": ("host", True, 70)}
CONTROLS = {"control, 20 s": ("singer", True, 20), "control, backend": ("singer", False, 70)}


def run_scenario(cluster, role, is_own_mute, suspension_s):
    """Returns the member's is_muted, live level and count of frames saved after the mute."""
    room = cluster.create_room()
    friend = room.join_phone("friend")
    member = room.join_phone("ann", role, tone_hz=TONE_HZ)
    room.play_song()
    ticket = member.ticket if is_own_mute else None
    room.send_command("set_muted", ticket=ticket, user_id="ann", flag=True)
    time.sleep(2)
    muted_frame_index = room.get_state()["frame_index"]
    cluster.pause_process(member.process.pid)
    time.sleep(suspension_s)
    cluster.resume_process(member.process.pid)
    time.sleep(14)
    end_time = time.monotonic()
    seat = stage.wait_until(lambda: room.find_member("ann"), 5, "the member's resumption")
    room.send_command("stop")
    saved_count = sum(index > muted_frame_index for index in room.list_stored_frames("ann"))
    level_db = room_support.measure_tone_level_db(
        friend.get_recording(), TONE_HZ, end_time - 2, end_time
    )
    return seat["is_muted"], level_db, saved_count


def check_case(cluster):
    scenarios = CONTROLS | CASES
    results = stage.map_in_parallel(
        lambda name: run_scenario(cluster, *scenarios[name]), list(scenarios)
    )
    failures = {}
    for name, (is_muted, level_db, saved_count) in zip(scenarios, results):
        text = (
            f"{name}: is_muted {is_muted}, heard at {level_db:.0f} dB, {saved_count} frames saved"
        )
        print(text)
        if level_db > MAX_LEVEL_DB or saved_count > 0:
            failures[name] = text
    return stage.Verdict(
        not failures,
        f"{len(failures)} muted members are heard or saved: {list(failures.values())}",
        not failures.keys() & CONTROLS.keys(),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 14200)
