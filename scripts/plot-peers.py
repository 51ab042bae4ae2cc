#!/usr/bin/env python3
"""Draws the rates that Tarn and Valkey held and failed: plot-peers.py docs/main-job.csv main-job >docs/main-job.svg.

The file has a row for each trial that `tarn bench ladder` reported. Each store gets a band in each of the named shapes,
with a line for each run. Void trials are left out, since they say nothing of the store.
"""

import csv
import math
import sys

WIDTH, LEFT, RIGHT, TOP, LINE, GAP, MOST_TICKS = 700, 240, 680, 32, 13, 14, 10
MARKS = {
    "held": '<circle cx="{x:.1f}" cy="{y}" r="5.5" fill="#1a5fb4"/>',
    "failed": '<circle cx="{x:.1f}" cy="{y}" r="3.5" fill="none" stroke="#b3261e" stroke-width="1.3"/>',
}


def text(x: float, y: float, words: str, anchor: str = "middle", size: int = 13) -> str:
    return f'<text x="{x:.1f}" y="{y}" text-anchor="{anchor}" font-size="{size}">{words}</text>'


def draw(trials: list[dict[str, str]]) -> list[str]:
    bands = sorted({(trial["shape"], trial["store"]) for trial in trials})
    runs = sorted({trial["run"] for trial in trials})
    highest = max(float(trial["thousand_keys_per_second"]) for trial in trials)
    step = next(step for step in (5, 20, 100, 500) if highest <= step * MOST_TICKS)
    end = step * math.ceil(highest / step)
    bottom = TOP + len(bands) * (LINE * len(runs) + GAP)

    def x_of(rate: float) -> float:
        return LEFT + (RIGHT - LEFT) * rate / end

    def y_of(band: int, run: int) -> int:
        return TOP + GAP + band * (LINE * len(runs) + GAP) + run * LINE

    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{bottom + 48}" font-family="sans-serif">',
        '<rect width="100%" height="100%" fill="white"/>',
        MARKS["held"].format(x=LEFT + 6, y=14) + text(LEFT + 18, 18, "Held p99 under 5 ms", "start"),
        MARKS["failed"].format(x=LEFT + 190, y=14) + text(LEFT + 200, 18, "Failed", "start"),
        text((LEFT + RIGHT) / 2, bottom + 40, "Thousand keys a second per server core"),
    ]
    for tick in range(0, end + 1, step):
        parts.append(f'<path d="M{x_of(tick):.1f} {TOP}V{bottom}" stroke="#ddd"/>' + text(x_of(tick), bottom + 17, str(tick)))
    for band, (shape, store) in enumerate(bands):
        parts.append(text(LEFT - 50, y_of(band, len(runs) // 2) + 4, f"{shape}, {store}", "end"))
        parts += [text(LEFT - 8, y_of(band, line) + 3, f"Run {run}", "end", 10) for line, run in enumerate(runs)]
    for trial in trials:
        y = y_of(bands.index((trial["shape"], trial["store"])), runs.index(trial["run"]))
        parts.append(MARKS[trial["verdict"]].format(x=x_of(float(trial["thousand_keys_per_second"])), y=y))
    return [*parts, "</svg>"]


if __name__ == "__main__":
    with open(sys.argv[1], newline="") as file:
        chosen = [trial for trial in csv.DictReader(file) if trial["shape"] in sys.argv[2:] and trial["verdict"] in MARKS]
    print("\n".join(draw(chosen)))
