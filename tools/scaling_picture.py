"""Draws a gradient's seconds against its machines, from the table in docs/performance.md."""

from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

DOCS = Path(__file__).parents[1] / "docs"
TICKS = [15, 20, 30, 50, 70, 100, 150, 200]

Runs = dict[int, list[float]]
"""One release's seconds, by the number of machines."""


def read_table(page: Path) -> dict[str, Runs]:
    section = page.read_text().partition("### More machines for one job")[2].partition("\n#")[0]
    heading, *rows = (
        [cell.strip() for cell in line.strip("|").split("|")]
        for line in section.splitlines()
        if line.startswith("| ")
    )
    return {
        release: {int(row[0]): [float(run) for run in row[column].split(",")] for row in rows}
        for column, release in enumerate(heading[1:3], 1)
    }


def draw(releases: dict[str, Runs], picture: Path) -> None:
    figure, axes = plt.subplots(figsize=(8, 4.5), layout="constrained")
    for number, (release, runs) in enumerate(releases.items()):
        colour = f"C{number}"
        axes.plot(list(runs), list(map(median, runs.values())), color=colour, label=release)
        for machines, seconds in runs.items():
            axes.plot([machines] * len(seconds), seconds, "o", color=colour, markersize=4)
    name, newest = next(iter(releases.items()))
    counts = sorted(newest)
    ideal = [median(newest[counts[0]]) * counts[0] / count for count in counts]
    axes.plot(counts, ideal, "--", color="0.4", label=f"ideal, from {name} on {counts[0]}")
    axes.set(xscale="log", yscale="log", title="A gradient on 67 million cells, 4,000 steps")
    axes.set(xlabel="shared virtual machines of 4 cores", ylabel="seconds: each run, and medians")
    axes.set_xticks(counts, [str(count) for count in counts])
    axes.set_yticks(TICKS, [str(tick) for tick in TICKS])
    axes.minorticks_off()
    axes.grid(color="0.9")
    axes.legend(loc="lower left")
    figure.savefig(picture, dpi=80, metadata={"Software": None})


if __name__ == "__main__":
    draw(read_table(DOCS / "performance.md"), DOCS / "scaling.png")
