#!/usr/bin/python3
"""Plots lag, concealment and late mixes over time from the report.json files of harness runs.

The faults of the last report are marked. Requires Debian's python3-matplotlib.
"""

import argparse
import json
from collections import Counter
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes  # type: ignore
from matplotlib.figure import Figure  # type: ignore

Report = dict[str, Any]

TIMELINESS_WINDOW_S = 10
AXIS_LABELS = ("Lag p99, ms", "Concealed, %\n(without scripted loss)", "Mixes over\n5 ms late, %")


def plot_quality(report: Report, label: str, lag_axes: Axes, concealment_axes: Axes) -> None:
    periods = [row for row in report["time_series"] if row["start_s"] < report["duration_s"]]
    times = [period["start_s"] for period in periods]
    lag_axes.plot(times, [period["mix_lag_ms"]["p99"] for period in periods], label=label)
    concealment_axes.plot(times, [period["concealed_percent"] for period in periods])


def plot_late_mixes(report: Report, axes: Axes) -> None:
    due_counts: Counter[int] = Counter()
    late_counts: Counter[int] = Counter()
    for windows in report["timeliness"].values():
        for window in windows:
            due_counts[window["start_s"]] += window["due"]
            late_counts[window["start_s"]] += window["untimely"]
    times = sorted(due_counts)
    percentages = [100 * late_counts[time] / due_counts[time] for time in times]
    edges = [*times, times[-1] + TIMELINESS_WINDOW_S]
    axes.stairs(percentages, edges, baseline=None, linewidth=1.5)


def mark_faults(report: Report, all_axes: list[Axes]) -> None:
    # A fault that hits both mixers and stores has one entry for each role.
    labels = {fault["at_s"]: "{action} {target}".format(**fault) for fault in report["faults"]}
    for axes in all_axes:
        for time in labels:
            axes.axvline(time, color="0.8", zorder=0)
    top_axis = all_axes[0].secondary_xaxis("top")
    top_axis.set_xticks(list(labels), labels.values(), rotation=25, ha="left", fontsize=8)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--run", nargs=2, action="append", required=True, metavar=("LABEL", "REPORT_FILE")
    )
    parser.add_argument("--output", type=Path, required=True, help="the image file to write")
    arguments = parser.parse_args()

    figure = Figure(figsize=(9, 6.4), layout="constrained")
    all_axes = list(figure.subplots(len(AXIS_LABELS), sharex=True))
    for label, report_file in arguments.run:
        try:
            report = json.loads(Path(report_file).read_text())
            plot_quality(report, label, all_axes[0], all_axes[1])
            plot_late_mixes(report, all_axes[2])
        except (OSError, ValueError, LookupError) as error:
            parser.error(f"cannot plot {report_file} as a harness report: {error!r}")
    mark_faults(report, all_axes)
    for axes, axis_label in zip(all_axes, AXIS_LABELS):
        axes.set(ylabel=axis_label, ylim=(0, None), xlim=(0, report["duration_s"]))
        axes.spines[["top", "right"]].set_visible(False)
    all_axes[0].legend(loc="lower right", frameon=False, ncol=len(arguments.run))
    all_axes[-1].set_xlabel("Time, s")
    figure.savefig(arguments.output, dpi=90)


if __name__ == "__main__":
    main()
