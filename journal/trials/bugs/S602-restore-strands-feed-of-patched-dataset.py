"""After a restore of a patched version, a feed can't send the events since the backup again, and no version has them (promises 148, 145).

The nightly push is as of a time, and the patch as of a cut, both as in the manual. The events are of a key that the patch doesn't name.
MODE=ingest feeds them from Kafka, and MODE=skip does so with --skip-bad. CONTROL=1 leaves the patch out."""
import sys; sys.path.insert(0, "../shared/bugs/user")
import contextlib
from source import Source
from kit import *

MODE = os.environ.get("MODE", "file")
with Plain(servers=1) as c, (contextlib.nullcontext() if MODE == "file" else Source()) as kafka:
    def feed(name, rows=None):
        """Without rows it only runs the loader again."""
        options = "--add", "views", "--at", "time"
        if kafka:
            kafka.send("views", [(row["id"], row) for row in rows or []])
            return c.run("ingest", NAME, "--brokers", kafka.address, "--topic", "views", "--once", *options, *(["--from-beginning"] if name == "first" else []),
                         *(["--skip-bad"] if MODE == "skip" else []), check=False, timeout=120)
        path = lines(c, name + ".jsonl", rows) if rows else c.scratch / (name + ".jsonl")
        return c.run("write", NAME, path, *options, "--feed", "hourly", "--run", ["first", "second"].index(name) + 1, check=False)

    c.create({"views": "long"}, "--partitions", 2)
    if kafka:
        kafka.do("create", "views", 1)
    c.push([{"id": "a", "views": 10}, {"id": "b", "views": 10}], "--as-of", iso(-7200))
    setup(feed("first", [{"id": "b", "views": 1, "time": iso(-4000)}]).returncode == 0, "the first input failed")
    if not CONTROL:
        c.push([{"id": "a", "views": 0}], "--patch", "--as-of", cut(c))
    c.run("export", NAME, c.scratch / "saved.backup")
    setup(feed("second", [{"id": "b", "views": 1, "time": iso(age)} for age in (-1800, -1200, -600, 0, 0)]).returncode == 0, "the second input failed")
    setup(fresh(c, "b") == [{"views": 16}], "the feed's events didn't count")
    restore = c.run("restore", NAME, c.scratch / "saved.backup", "--confirm", check=False)
    print("restore:", restore.returncode, said(restore))
    again = feed("second")
    print("feed:", again.returncode, said(again))
    row, = fresh(c, "b")
    if row == {"views": 16}:
        verdict([])
    back = c.run("rollback", NAME, check=False)
    verdict([f"16 views were saved, and {row} are left; the feed's rerun exits with {again.returncode}, and a rollback with {back.returncode}"])
