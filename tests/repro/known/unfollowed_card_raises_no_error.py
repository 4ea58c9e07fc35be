"""A singer's sound card is 650 ppm slow, or fast: beyond the steering range, below the error
threshold.

The singer sings for 140 s with a friend whose card is exact. A stall of the host makes a
client jump, so the drift is the median over 2 s intervals.

Right: the singer gets CUCKOO_EVENT_DEVICE_ERROR, or the singer's backing track drifts from real
time by at most 10 ms per 240 s. Control: the card is 300 ppm slow.
"""

import numpy as np

import client_app
import fault_cluster
import stage

DURATION_S = 140


def check_card(cluster, skew_ppm):
    room, voice = cluster.create_room(), stage.make_voice(DURATION_S + 5)
    card_rate_hz = stage.SAMPLE_RATE * (1 + skew_ppm / 1e6)
    singer = client_app.join_app(room, "ann", voice=voice, card_rate_hz=card_rate_hz)
    friend = client_app.join_app(room, "friend", voice=voice)
    stage.sleep_until(room.play_song() + DURATION_S + 1)
    has_error = any(event["type"] == "DEVICE_ERROR" for event in singer.call_device("get_events"))
    recordings = singer.get_recording(), friend.get_recording()
    first_ms, last_ms = (
        np.nanmedian(
            stage.measure_lags_ms(voice, *recordings[::-1], np.arange(start_s, start_s + 20, 0.5))
        )
        for start_s in (30, DURATION_S - 20)
    )
    times = [
        recordings[0].get_position_time(s * stage.SAMPLE_RATE) for s in range(30, DURATION_S, 2)
    ]
    drift_ms = 240_000 * (np.median(np.diff(times)) / 2 - 1)
    return has_error or abs(drift_ms) <= 10, (
        f"at {skew_ppm:+} ppm the track drifts {drift_ms:+.0f} ms per 240 s, the friend's lag goes "
        "from "
        f"{first_ms:.0f} to {last_ms:.0f} ms, and {'an' if has_error else 'no'} error is raised"
    )


def check_case(cluster):
    return fault_cluster.make_verdict(
        *stage.map_in_parallel(lambda skew_ppm: check_card(cluster, skew_ppm), [-300, -650, 650])
    )


if __name__ == "__main__":
    stage.run_case(check_case, 21500)
