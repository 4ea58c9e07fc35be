"""Checks audio files against the signals that were sung, without the harness's markers.

Each source is noise in a frequency band of its own. Filtering a file to that band and correlating
it with the source gives the source's offset, and the frames in which it is really present.
"""

import itertools
import wave
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from history import FRAME_MS
from live_checks import MAX_ALIGNMENT_ERROR_MS
from results import Results

Samples = NDArray[np.float64]

SAMPLE_RATE = 48_000
FRAME_SAMPLES = 960
SEARCH_SAMPLES = 5 * FRAME_SAMPLES
WINDOW_FRAMES = 50
# Concealment of noise, and noise from another position, correlate at about 0.2.
MIN_CORRELATION = 0.6
MAX_ABSENT_LEVEL = 0.1


def write_wav(path: Path, samples: Samples) -> None:
    with wave.open(str(path), "wb") as file:
        file.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        file.writeframes((samples * 32767).astype("<i2").tobytes())


def read_wav(path: Path) -> Samples:
    with wave.open(str(path)) as file:
        if file.getparams()[:3] != (1, 2, SAMPLE_RATE):
            raise ValueError(f"{path} is not 48 kHz 16-bit mono: {file.getparams()}")
        return np.frombuffer(file.readframes(file.getnframes()), "<i2") / 32767


def filter_band(samples: Samples, band_index: int) -> Samples:
    # A power of two keeps the transform fast.
    size = 1 << len(samples).bit_length()
    low_hz = 200 + 900 * band_index
    frequencies = np.fft.rfftfreq(size, 1 / SAMPLE_RATE)
    is_in_band = (frequencies >= low_hz) & (frequencies < low_hz + 700)
    return np.fft.irfft(np.fft.rfft(samples, size) * is_in_band)[:len(samples)]


@dataclass
class Source:
    band_index: int
    samples: Samples


def generate_source(seed: int, band_index: int, duration_s: int) -> Source:
    noise = np.random.default_rng([seed, band_index]).standard_normal(duration_s * SAMPLE_RATE)
    samples = filter_band(noise, band_index)
    return Source(band_index, 0.05 * samples / samples.std())


def compute_frame_products(first: Samples, second: Samples, frames: range) -> Samples:
    span = slice(frames.start * FRAME_SAMPLES, frames.stop * FRAME_SAMPLES)
    return np.asarray((first[span] * second[span]).reshape(-1, FRAME_SAMPLES).sum(axis=1))


def check_presence(results: Results, label: str, samples: Samples, source: Source,
                   spans: list[range], max_gap_ms: int) -> None:
    """`spans` are the song positions that were played. A stem has a `max_gap_ms` of 0."""
    band = filter_band(samples, source.band_index)
    band = np.pad(band, (0, len(source.samples) - len(band)))
    check = "heard_gap" if max_gap_ms else "export_gap"
    for frames in spans:
        energies = [compute_frame_products(signal, signal, frames)
                    for signal in (band, source.samples)]
        is_present = (compute_frame_products(band, source.samples, frames)
                      > MIN_CORRELATION * np.sqrt(energies[0] * energies[1]) + 1e-6)
        gap_ms = FRAME_MS * max(0 if present else len(list(run))
                                for present, run in itertools.groupby(is_present))
        results.add_figure(f"{check}_ms", gap_ms)
        results.add_case(check, gap_ms <= max_gap_ms, label, "lacks", gap_ms, "ms in", frames)
        for frame in frames[:1 - WINDOW_FRAMES:WINDOW_FRAMES]:
            window = slice(frame * FRAME_SAMPLES, (frame + WINDOW_FRAMES) * FRAME_SAMPLES)
            correlation = np.fft.irfft(np.fft.rfft(band[window])
                                       * np.fft.rfft(source.samples[window]).conj())
            offset = np.roll(correlation, SEARCH_SAMPLES)[:2 * SEARCH_SAMPLES].argmax()
            error_ms = abs(int(offset) - SEARCH_SAMPLES) * 1000 / SAMPLE_RATE
            results.add_figure("file_alignment_error_ms", error_ms, 2)
            results.add_case("file_alignment", error_ms <= MAX_ALIGNMENT_ERROR_MS,
                             label, "is off by", error_ms, "ms at frame", frame)


def check_absence(results: Results, label: str, samples: Samples, source: Source,
                  frames: range) -> None:
    level = (compute_frame_products(samples, source.samples, frames).sum()
             / compute_frame_products(source.samples, source.samples, frames).sum())
    results.add_case("file_isolation", abs(level) < MAX_ABSENT_LEVEL, label, "has level", level)
