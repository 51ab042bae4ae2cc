"""Times the Python client, one call at a time: python timing.py GATEWAY_URL.

It creates and deletes the dataset python-timing with the `tarn` on the PATH, on that command's default cluster.
"""

import json
import random
import statistics
import subprocess
import sys
import time
from collections.abc import Callable

import tarn

NAME = "python-timing"
KEYS = range(2000)
SECONDS = 3
FIELDS = {"id": "int", "tag": "long", "text": "string", "embedding": {"type": "array", "items": "float"}}
SCHEMA = {"type": "record", "name": "Member", "fields": [{"name": n, "type": t} for n, t in FIELDS.items()]}


def report(name: str, call: Callable[[], object]) -> None:
    micros = []
    end = time.monotonic() + SECONDS
    while (start := time.monotonic()) < end:
        call()
        micros.append((time.monotonic() - start) * 1e6)
    print(
        f"{name:<16} p50 {statistics.median(micros):7,.0f} us  p99 {statistics.quantiles(micros, n=100)[98]:7,.0f} us"
    )


def measure(client: tarn.Client) -> None:
    records = client.records(NAME)
    query = [random.gauss(0, 1) for _ in range(128)]
    rows = [{"tag": 1, "text": "x" * 512, "embedding": random.sample(query, len(query))} for _ in KEYS]
    records.write([tarn.Put(key, rows[key]) for key in KEYS])
    while None in records.get_many(list(KEYS), fields=["tag"]).values:
        time.sleep(0.1)
    for title in ("Warming up", "Measuring"):
        print(title)
        report("get 1x1KB", lambda: records.get(random.choice(KEYS)))
        report("get 100x1KB", lambda: records.get_many(random.sample(KEYS, 100)))
        report("select 100x1KB", lambda: records.get_many(random.sample(KEYS, 100), fields=["tag"]))
        report("arrays 500x128", lambda: records.get_arrays(random.sample(KEYS, 500), ["embedding"]))
        report("score 100x1KB", lambda: records.score(random.sample(KEYS, 100), "embedding", query))
    report("set 1x1KB", lambda: records.set(random.choice(KEYS), {"tag": 2}))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    subprocess.run(["tarn", "dataset", "create", NAME, "--key=id", "--schema", json.dumps(SCHEMA)], check=True)
    try:
        with tarn.Client([sys.argv[1]]) as connected:
            measure(connected)
    finally:
        subprocess.run(["tarn", "dataset", "delete", NAME, "--confirm"], check=True)
