"""A --replay-from that has stayed in a service's command line begins anew once the dataset is made again from a backup.

By default the replay is older than the backup, which is pushed: its messages count twice. LEAVE=1 uses restore --leave-feeds.
RESTORE=1 uses a plain `tarn restore` of a backup from before the replay: messages are lost. CONTROL=1 drops the option after the replay.
A feed that refuses to start passes."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *

RESTORE, LEAVE = (os.environ.get(v) == "1" for v in ("RESTORE", "LEAVE"))

with Plain(servers=1) as c, Source() as k:
    def ingest(*more):
        done = c.run("ingest", NAME, "--brokers", k.address, "--topic", "views", "--once", "--add", "n", *more, check=False, timeout=120)
        print("ingest", *more, "->", done.returncode, " ".join((done.stdout + done.stderr).split())[-300:])
        return done.returncode

    def views(count):
        k.send("views", [("a", {"id": "a", "n": 1})] * count)

    backup = c.scratch / "views.backup"
    c.create({"n": "long"}, "--partitions", 2)
    k.do("create", "views", 1)
    views(10)
    setup(ingest() == 0, "no first run")
    if RESTORE:
        c.run("export", NAME, backup)
    # A batch has the first 20 messages, and the service goes on from there.
    views(10)
    c.push([{"id": "a", "n": 20}], "--as-of", "now")
    views(10)
    service = ["--replay-from", "20"]
    setup(ingest(*service) == 0 and ingest(*service) == 0 and values(c, NAME, "a") == [{"n": 30}], "no replay")
    if not RESTORE:
        c.run("export", NAME, backup)
    c.run("dataset", "delete", NAME, "--confirm")
    c.run("dataset", "restore", backup)
    if RESTORE or LEAVE:
        c.run("restore", NAME, backup, "--confirm", *["--leave-feeds"] * LEAVE)
    else:
        c.run("push", NAME, backup)
    code = ingest(*([] if CONTROL else service))
    [row] = values(c, NAME, "a")
    verdict([f"ingest exited with 0, and 30 messages read as {row}"] if code == 0 and row != {"n": 30} else [])
