"""Draws the plot of adhex against its peers, from the table in docs/performance.md."""

from dataclasses import dataclass
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

DOCS = Path(__file__).parents[1] / "docs"
TICKS = [0.5, 0.7, 1, 1.5, 2, 3, 4]


@dataclass
class Comparison:
    job: str
    peer: str
    threads: int
    ours: list[float]
    theirs: list[float]
    stated: float

    @property
    def ratio(self) -> float:
        return median(self.theirs) / median(self.ours)

    @property
    def extremes(self) -> tuple[float, float]:
        return min(self.theirs) / max(self.ours), max(self.theirs) / min(self.ours)


def read_row(line: str) -> Comparison:
    job, peer, threads, _unit, *runs, stated = (cell.strip() for cell in line.strip("|").split("|"))
    ours, theirs = ([float(run) for run in cell.split(",")] for cell in runs)
    return Comparison(job.replace("`", ""), peer, int(threads), ours, theirs, float(stated))


def read_table(page: Path) -> list[Comparison]:
    section = page.read_text().partition("## Against peers")[2].partition("\n## ")[0]
    _heading, *lines = (line for line in section.splitlines() if line.startswith("| "))
    return [read_row(line) for line in lines]


def draw(rows: list[Comparison], picture: Path) -> None:
    figure, axes = plt.subplots(figsize=(11, 1.2 + 0.28 * len(rows)), layout="constrained")
    for number, peer in enumerate(dict.fromkeys(row.peer for row in rows)):
        places = [place for place, row in enumerate(rows) if row.peer == peer]
        least, most = zip(*(rows[place].extremes for place in places), strict=True)
        axes.hlines(places, least, most, color=f"C{number}")
        axes.plot([rows[place].ratio for place in places], places, "o", label=f"against {peer}")
    labels = [f"{row.job}; {row.threads} thread{'s' * (row.threads > 1)}" for row in rows]
    axes.axvline(1, color="black", linewidth=0.8)
    axes.set(xscale="log", xlabel="times as fast: medians, and the range over any two runs")
    axes.set_xticks(TICKS, [f"{tick:g}" for tick in TICKS])
    axes.set_yticks(range(len(rows)), labels)
    axes.minorticks_off()
    axes.invert_yaxis()
    axes.grid(color="0.9")
    axes.legend(loc="upper left")
    figure.savefig(picture, dpi=80, metadata={"Software": None})


if __name__ == "__main__":
    draw(read_table(DOCS / "performance.md"), DOCS / "peers.png")
