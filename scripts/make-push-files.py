#!/usr/bin/env python3
"""Writes the same rows as Parquet, Avro, JSON Lines and CSV, for timing `tarn push`.

Usage: make-push-files.py DIR ROWS. Needs numpy, pyarrow and fastavro.
"""

import json
import sys
from pathlib import Path

import fastavro
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

ROWS_AT_ONCE = 100_000
TEXT_BYTES = 220
TYPES = {"id": "long", "seen": "long", "score": "double", "country": "string", "text": "string"}


def table(first, count):
    random = np.random.default_rng(first)
    letters = random.integers(ord("a"), ord("z") + 1, count * TEXT_BYTES, dtype=np.uint8)
    return pa.table(
        {
            "id": np.arange(first, first + count),
            "seen": random.integers(0, 1 << 40, count),
            "score": random.random(count),
            "country": random.choice(["de", "in", "us", "br"], count),
            "text": pa.array(letters.view(f"S{TEXT_BYTES}")).cast(pa.string()),
        }
    )


def main(folder, rows):
    def tables():
        return (table(first, min(ROWS_AT_ONCE, rows - first)) for first in range(0, rows, ROWS_AT_ONCE))

    def records():
        return (row for some in tables() for row in some.to_pylist())

    folder.mkdir(parents=True, exist_ok=True)
    for writer, name in ((pa.parquet.ParquetWriter, "rows.parquet"), (pa.csv.CSVWriter, "rows.csv")):
        with writer(folder / name, table(0, 1).schema) as out:
            for some in tables():
                out.write_table(some)
    with open(folder / "rows.jsonl", "w") as out:
        out.writelines(json.dumps(row) + "\n" for row in records())
    with open(folder / "rows.avro", "wb") as out:
        fields = [{"name": name, "type": kind} for name, kind in TYPES.items()]
        fastavro.writer(out, {"type": "record", "name": "Row", "fields": fields}, records())


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
