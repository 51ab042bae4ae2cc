#!/usr/bin/env python3
"""Draws the rates that Tarn and Valkey held and failed: plot-peers.py RUNS.jsonl >PLOT.svg.

Each line of the file is the output of one `tarn bench peers --json`. Each shape gets a row for either store, and each run a pair of marks.
"""

import json
import math
import sys
from collections import defaultdict
from pathlib import Path

WIDTH, LEFT, RIGHT, TOP, ROW = 680, 210, 650, 34, 34
HELD = '<circle cx="{x:.1f}" cy="{y}" r="4.5" fill="#1a5fb4"/>'
FAILED = '<circle cx="{x:.1f}" cy="{y}" r="4" fill="none" stroke="#b3261e" stroke-width="1.5"/>'


def read_rows(path: Path) -> dict[str, list[tuple[float, float]]]:
    """By label, each run's highest rate that held and lowest that failed, in thousands."""
    rows = defaultdict(list)
    for line in path.read_text().splitlines():
        for shape in json.loads(line)["shapes"]:
            for store in ("tarn", "valkey"):
                label = f"{shape['name']}, {store.title()}"
                rows[label].append((shape[store] / 1000, shape[f"{store}_failed"] / 1000))
    return rows


def text(x: float, y: float, words: str, anchor: str = "middle") -> str:
    return f'<text x="{x:.1f}" y="{y}" text-anchor="{anchor}">{words}</text>'


def draw(rows: dict[str, list[tuple[float, float]]]) -> list[str]:
    most = max(max(run) for runs in rows.values() for run in runs)
    step = 10 ** math.floor(math.log10(most / 2))
    step *= 5 if most / step > 10 else 1
    end = math.ceil(most / step) * step
    bottom = TOP + ROW * len(rows)

    def place(rate: float) -> float:
        return LEFT + (RIGHT - LEFT) * rate / float(end)

    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{bottom + 48}" font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        HELD.format(x=LEFT + 6, y=14) + text(LEFT + 16, 18, "Held p99 under 5 ms", "start"),
        FAILED.format(x=LEFT + 180, y=14) + text(LEFT + 190, 18, "Failed", "start"),
        text((LEFT + RIGHT) / 2, bottom + 40, "Thousand keys a second per server core"),
    ]
    for tick in range(0, end + 1, step):
        parts.append(f'<path d="M{place(tick):.1f} {TOP}V{bottom}" stroke="#ddd"/>')
        parts.append(text(place(tick), bottom + 17, f"{tick:,}"))
    for row, (label, runs) in enumerate(rows.items()):
        middle = TOP + ROW * row + ROW // 2
        parts.append(text(LEFT - 10, middle + 4, label, "end"))
        for run, (held, failed) in enumerate(runs):
            y = middle + 9 * run - 9 * (len(runs) - 1) // 2
            parts.append(HELD.format(x=place(held), y=y) + FAILED.format(x=place(failed), y=y))
    return [*parts, "</svg>"]


if __name__ == "__main__":
    print("\n".join(draw(read_rows(Path(sys.argv[1])))))
