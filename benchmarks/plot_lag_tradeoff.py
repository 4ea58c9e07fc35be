#!/usr/bin/python3
"""Plots the CSV that lag_tradeoff.py prints, read from standard input, with a panel per link set.

Requires Debian's python3-matplotlib.
"""

import argparse
import csv
import sys
from collections import defaultdict
from pathlib import Path

from matplotlib.axes import Axes  # type: ignore
from matplotlib.figure import Figure  # type: ignore
from matplotlib.ticker import LogLocator  # type: ignore

# The median lag and the concealed percentage, by variant.
Points = dict[str, tuple[float, float]]

PRESETS = ("low_latency", "balanced", "smooth")
# The label, variant name prefixes and line style of each series.
SERIES = (
    ("fixed margins", ("fixed_",), "C7.-"),
    ("cost rule (presets)", PRESETS, "C0o-"),
)


def plot_panel(axes: Axes, links_name: str, points: Points) -> None:
    for label, prefixes, style in SERIES:
        series = [point for variant, point in points.items() if variant.startswith(prefixes)]
        axes.semilogy(*zip(*series), style, label=label)
    for preset in PRESETS:
        axes.annotate(
            preset, points[preset], (8, 0), textcoords="offset points", color="C0", fontsize=8
        )
    axes.set(title=f"{links_name} (simulated)", xlabel="Median lag, ms", ylabel="Concealed, %")
    axes.minorticks_off()
    axes.yaxis.set(major_locator=LogLocator(subs=(1, 2, 5)), major_formatter="{x:g}")
    axes.legend(frameon=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="the image file to write")
    arguments = parser.parse_args()

    panels: dict[str, Points] = defaultdict(dict)
    try:
        for row in csv.DictReader(sys.stdin):
            point = float(row["lag_p50_ms"]), float(row["concealed_percent"])
            panels[row["links"]][row["variant"]] = point
    except (KeyError, TypeError, ValueError) as error:
        parser.error(f"standard input is not the output of lag_tradeoff.py: {error!r}")
    if not panels:
        parser.error("standard input has no rows")

    figure = Figure(figsize=(5.5 * len(panels), 4.6), layout="constrained")
    for index, (links_name, points) in enumerate(panels.items()):
        plot_panel(figure.add_subplot(1, len(panels), index + 1), links_name, points)
    figure.savefig(arguments.output, dpi=90)


if __name__ == "__main__":
    main()
