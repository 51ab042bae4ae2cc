"""With --at, a new `tarn ingest --add` reads the whole topic on top of a pushed backup that has its messages, and exits with 0.

AVRO=1 pushes an Avro export, and LEAVE=1 uses restore --leave-feeds. CONTROL=1 feeds the copy without --at, which is refused.
A feed that refuses to start passes."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *

import datetime
COPY = NAME + "b"


def iso(seconds):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")


with Plain(servers=1) as c, Source() as k:
    def ingest(name, *more):
        done = c.run("ingest", name, "--brokers", k.address, "--topic", "views", "--once", "--add", "n", *more, check=False, timeout=120)
        print("ingest", name, *more, "->", done.returncode, " ".join((done.stdout + done.stderr).split())[-300:])
        return done.returncode

    c.create({"n": "long"}, "--partitions", 2)
    c.push([{"id": "a", "n": 100}], "--as-of", iso(-3600))
    k.do("create", "views", 1)
    k.send("views", [("a", {"id": "a", "n": 1, "time": iso(-60)})] * 10)
    setup(ingest(NAME, "--at", "time") == 0 and values(c, NAME, "a") == [{"n": 110}], "no first run")
    backup = c.scratch / ("views.avro" if os.environ.get("AVRO") else "views.backup")
    c.run("export", NAME, backup)
    c.run("dataset", "create", COPY, "--key", "id", "--schema", c.scratch / "row.avsc", "--partitions", 4)
    if os.environ.get("LEAVE"):
        c.run("restore", COPY, backup, "--confirm", "--leave-feeds")
    else:
        c.run("push", COPY, backup)
    code = ingest(COPY, *(["--ignore-unknown"] if CONTROL else ["--at", "time"]))
    [row] = values(c, COPY, "a")
    c.run("dataset", "delete", COPY, "--confirm")
    verdict([f"ingest exited with {code}, and the sum of 110 reads as {row}"] if row != {"n": 110} else [])
