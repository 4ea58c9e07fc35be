"""What the checkers of a Testbed's record share: its readers, and the verdicts."""

import collections
import ctypes
import ctypes.util
import json

import numpy as np
import xxhash

BLOCK = np.dtype([("t", "<f8"), ("position", "<i8"), ("tones", "<u4"), ("is_muted", "<u4")])
TONES = (
    np.exp(-2j * np.pi * np.outer(np.arange(960), 500 + 200 * np.arange(32)) / 48000)
    * np.hanning(960)[:, None]
    / 240
)
opus = ctypes.CDLL(ctypes.util.find_library("opus"))
opus.opus_decoder_create.restype = ctypes.c_void_p


class Verdicts:
    """Counts cases and violations by name. Times are printed relative to start_time."""

    def __init__(self, start_time):
        self.start_time = start_time
        self.case_counts, self.violations = collections.Counter(), collections.defaultdict(list)

    def check(self, name, is_correct, *details, count=1):
        self.case_counts[name] += count
        if not is_correct:
            self.violations[name].append(" ".join(map(self._format_detail, details)))
        return is_correct

    def _format_detail(self, detail):
        is_time = isinstance(detail, float) and detail > self.start_time - 9
        return f"{detail - self.start_time:.2f}" if is_time else str(detail)

    def write_report(self, directory, example_count):
        """Prints the violations, writes counts.json, and returns whether there are any."""
        for name, texts in sorted(self.violations.items()):
            if texts:
                print(f"VIOLATED {name}: {len(texts)} of {self.case_counts[name]}")
            for text in texts[:example_count]:
                print("    " + text[:600])
        (directory / "counts.json").write_text(json.dumps({
            name: [count, len(self.violations[name])] for name, count in self.case_counts.items()}))
        return any(self.violations.values())


def group_by(items, key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[item[key] if isinstance(key, str) else key(item)].append(item)
    return groups


def read_records(path):
    """Leaves out a last line that a kill has cut."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def load_phone_output(directory, phone):
    """Adds log, blocks, last (its last status) and end (its ENDED event) to a phone's record."""
    path = directory / "phones" / phone["name"]
    has_log = path.with_suffix(".bin").exists()
    log = group_by(read_records(path.with_suffix(".jsonl")) if has_log else [], "k")
    data = path.with_suffix(".bin").read_bytes() if has_log else b""
    phone.update(
        log=log,
        blocks=np.frombuffer(data[: len(data) // BLOCK.itemsize * BLOCK.itemsize], BLOCK),
        last=(
            log["status"] + log["upload"] or [dict(saved=0, abandoned=0, unsaved=0, t=phone["t"])]
        )[-1],
        end=next((event for event in log["event"] if event["type"] == 2), None),
    )


def expand_ranges(ranges):
    return {
        (run["segment"], run["first_frame_index"] + index)
        for run in ranges
        for index in range(run["frame_count"])
    }


def format_stamps(stamps):
    return {
        segment: (min(i for _, i in group), max(i for _, i in group), len(group))
        for segment, group in group_by(sorted(stamps), lambda stamp: stamp[0]).items()
    }


def has_declared_hash(declarations, frames):
    """frames are the (member id, segment, frame index, payload) of one stem."""
    declared = expand_ranges(run for declaration in declarations for run in declaration["ranges"])
    hash_sum = sum(
        xxhash.xxh3_64_intdigest(payload, segment << 32 | index)
        for _, segment, index, payload in frames
        if (segment, index) in declared
    )
    return (hash_sum - sum(int(d["frame_hash_sum"], 16) for d in declarations)) % 2**64 == 0


def decode_tones(payloads):
    """Returns the index of each frame's tone (see phone.c), or -1 for silence."""
    decoder = ctypes.c_void_p(opus.opus_decoder_create(48000, 1, None))
    samples = np.zeros((len(payloads), 960), np.float32)
    for index, payload in enumerate(payloads):
        output = ctypes.c_void_p(samples.ctypes.data + 3840 * index)
        opus.opus_decode_float(decoder, payload, len(payload), output, 960, 0)
    opus.opus_decoder_destroy(decoder)
    amplitudes = np.abs(samples @ TONES)
    return np.where(amplitudes.max(axis=1) > 0.04, amplitudes.argmax(axis=1), -1)
