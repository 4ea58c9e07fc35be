"""A singer records the verse (0-3 s), then the chorus (6-9 s), then the whole song again. The
backend chooses the first verse and the first chorus, each without a range: pass=M:VERSE,M:CHORUS.

Right: "a choice applies to the stem and the mix wherever that pass has frames" (docs/export.md,
A12), so both chosen passes are rendered, as they do not overlap. Control: each choice alone, and
both with ranges. The passes differ in amplitude.
"""

import time

import numpy as np

import stage

TONE_HZ = 440
FIRST_GAIN, REPEAT_GAIN = 1.0, 0.3
VERSE_S, CHORUS_S = 1, 7


def identify_passes(samples):
    """Returns "first" or "repeat" for the verse and for the chorus."""
    gains = stage.measure_amplitudes(samples, [TONE_HZ])[:, 0] / stage.VOICE_AMPLITUDE
    names = []
    for position_s in (VERSE_S, CHORUS_S):
        gain = np.median(gains[position_s * stage.FRAME_RATE:(position_s + 1) * stage.FRAME_RATE])
        matches = {"first": abs(gain - FIRST_GAIN) < 0.1, "repeat": abs(gain - REPEAT_GAIN) < 0.1}
        names.append(next((name for name in matches if matches[name]), f"gain {gain:.2f}"))
    return names


def check_case(cluster):
    room = cluster.create_room()
    phone = room.join_phone("alto", tone_hz=TONE_HZ)
    stage.sleep_until(room.play_song() + 2.5)
    verse = int(room.take_id.split("-")[1])
    chorus = room.send_command("seek", frame_index=6 * stage.FRAME_RATE)["segment"]["sequence"]
    time.sleep(3)
    room.send_command("seek", frame_index=0)
    phone.call_device("ramp_tone_gain", REPEAT_GAIN)
    time.sleep(9.5)
    room.send_command("stop")
    member_id = room.find_participant("alto")["member_id"]

    def download_passes(route, *choices):
        query = ",".join(f"{member_id}:{choice}" for choice in choices)
        audio = cluster.call_api(f"/v1/takes/{room.take_id}/{route}?pass={query}")
        names = identify_passes(stage.read_wav(audio))
        print(f"{route}?pass={query}: verse {names[0]}, chorus {names[1]}")
        return names

    stem_route = f"stems/{member_id}"
    control_results = [
        download_passes(stem_route, verse) == ["first", "repeat"],
        download_passes(stem_route, chorus) == ["repeat", "first"],
        download_passes(stem_route, f"{verse}:0-4", f"{chorus}:6-10") == ["first", "first"],
    ]
    results = [download_passes(route, verse, chorus) for route in (stem_route, "mix")]
    output_directory = cluster.directory / "export"
    cluster.run_cli(
        *("take", "export", room.take_id, "--output-dir", output_directory),
        *("--pass", f"alto={verse}", "--pass", f"alto={chorus}"),
    )
    results.append(identify_passes(stage.read_wav(output_directory / "alto.wav")))
    print(f"take export: verse {results[-1][0]}, chorus {results[-1][1]}")
    correct_count = results.count(["first", "first"])
    return stage.Verdict(
        correct_count == len(results),
        f"{correct_count} of {len(results)} renderings have both chosen passes",
        all(control_results),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 18200)
