#!/usr/bin/env python3
"""Times whole pushes from local files and from S3 in turn: time-s3.py TARN CLUSTER_FILE PORT [MEGABYTES [ROUNDS]].

It starts SeaweedFS's weed from the PATH on eight loopback ports from PORT on, and needs NumPy and pyarrow.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

FILES, FLOATS, LETTERS = 8, 3_750, 1_000
USERS = {"identities": [{"name": "a", "credentials": [{"accessKey": "a", "secretKey": "b"}], "actions": ["Admin"]}]}


def make_input(root: Path, megabytes: int) -> dict[str, int]:
    """Returns each folder's number of rows."""
    random = np.random.default_rng()
    vectors, lines = (megabytes * 10**6 // FILES // size for size in (4 * FLOATS, LETTERS))
    (root / "parquet").mkdir()
    (root / "csv").mkdir()
    for part in range(FILES):
        ends = np.arange(vectors + 1, dtype=np.int32) * FLOATS
        floats = pa.ListArray.from_arrays(ends, random.random(vectors * FLOATS, np.float32))
        table = pa.table({"id": np.arange(vectors) + part * vectors, "v": floats})
        pyarrow.parquet.write_table(table, root / f"parquet/p{part}.parquet", use_dictionary=False)
        text = pa.array(random.integers(97, 123, lines * LETTERS, np.uint8).view(f"S{LETTERS}")).cast(pa.string())
        pyarrow.csv.write_csv(pa.table({"id": np.arange(lines) + part * lines, "v": text}), root / f"csv/p{part}.csv")
    return {"parquet": FILES * vectors, "csv": FILES * lines}


def weed_command(root: Path, port: int) -> list[str]:
    (root / "users.json").write_text(json.dumps(USERS))
    flags = [f"-{part}.{kind}" for part in ("s3", "filer", "master", "volume") for kind in ("port", "port.grpc")]
    return [
        *["weed", "server", "-s3", "-ip=127.0.0.1", f"-dir={root}", "-s3.config=users.json", "-s3.port.iceberg=0"],
        *["-master.telemetry=false", "-master.peers=none", "-volume.max=100", "-volume.minFreeSpace=0"],
        *(f"{flag}={port + index}" for index, flag in enumerate(flags)),
    ]


def upload(file: Path, port: int) -> None:
    url = f"http://127.0.0.1:{port + 2}/buckets/lake/{file.parent.name}/{file.name}"
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for _ in range(300):
        try:
            direct.open(urllib.request.Request(url, file.read_bytes(), method="PUT")).close()
            return
        except OSError:
            time.sleep(0.2)
    sys.exit("SeaweedFS did not start")


def main(launcher: str, cluster: str, port: int, megabytes: int = 1_000, rounds: int = 3) -> None:
    aws = {"ENDPOINT_URL": f"http://127.0.0.1:{port}", "REGION": "us-east-1", "EC2_METADATA_DISABLED": "true"}
    aws |= {"ACCESS_KEY_ID": "a", "SECRET_ACCESS_KEY": "b"}
    os.environ.update({f"AWS_{name}": value for name, value in aws.items()})

    def tarn(*words: str) -> str:
        done = subprocess.run([launcher, "--cluster", cluster, "--json", *words], capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stdout + done.stderr)
        return done.stdout

    def push(path: str, rows: int) -> tuple[float, object]:
        tarn("dataset", "create", "timing.s3", "--key=id")
        start = time.monotonic()
        keys = json.loads(tarn("push", "timing.s3", path))["keys"]
        seconds = time.monotonic() - start
        sample = json.loads(tarn("get", "timing.s3", *map(str, range(0, rows, rows // 50))))["values"]
        tarn("dataset", "delete", "timing.s3", "--confirm")
        if keys != rows or None in sample:
            sys.exit(f"Rows of {path} are missing")
        return seconds, sample

    with tempfile.TemporaryDirectory() as folder:
        root = Path(folder)
        quiet = subprocess.DEVNULL
        with subprocess.Popen(weed_command(root, port), cwd=root, stdout=quiet, stderr=quiet) as weed:
            try:
                inputs = make_input(root, megabytes)
                for file in [file for name in inputs for file in (root / name).iterdir()]:
                    upload(file, port)
                # This one only warms the nodes up.
                push("s3://lake/parquet", inputs["parquet"])
                for name, rows in list(inputs.items()) * rounds:
                    (local, expected), (remote, found) = push(str(root / name), rows), push(f"s3://lake/{name}", rows)
                    if found != expected:
                        sys.exit("The rows from S3 differ")
                    print(f"{name}: local {local:.1f} s, S3 {remote:.1f} s, {local / remote:.0%}", flush=True)
            finally:
                weed.kill()


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(sys.argv[1], sys.argv[2], *map(int, sys.argv[3:]))
