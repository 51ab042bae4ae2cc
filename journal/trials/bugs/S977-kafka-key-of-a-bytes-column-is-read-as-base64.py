"""For a key column of bytes, `tarn ingest` takes a message's raw key for base64, so updates and tombstones miss their rows, with exit 0.

CONTROL=1 makes the column a string. A feed that stops and asks passes."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *

import base64, pyarrow, pyarrow.parquet

with Plain(servers=1) as c, Source() as k:
    keys = [b"user1234", b"user5678"]
    c.run("dataset", "create", NAME, "--key", "id", "--partitions", 2)
    pyarrow.parquet.write_table(pyarrow.table({"id": [key.decode() for key in keys] if CONTROL else keys, "n": [1, 1]}), c.scratch / "rows.parquet")
    c.run("push", NAME, c.scratch / "rows.parquet")
    k.do("create", "members", 1)
    k.send("members", [(keys[0], {"n": 2}), (keys[1], None)])
    done = c.run("ingest", NAME, "--brokers", k.address, "--topic", "members", "--once", check=False, timeout=120)
    print("ingest:", done.returncode, " ".join((done.stdout + done.stderr).split())[-300:])
    rows = values(c, NAME, *[(key if CONTROL else base64.b64encode(key)).decode() for key in keys])
    verdict([f"an updated and a deleted key read {rows}"] if done.returncode == 0 and rows != [{"n": 2}, None] else [])
