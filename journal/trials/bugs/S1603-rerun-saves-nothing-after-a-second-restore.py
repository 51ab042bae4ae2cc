"""A restore with --leave-feeds discards run 2, whose rerun is then refused with a way on (S974). But a backup of that version has the marks as they were left.
After its restore the rerun exits with 0, says that the missing rows have counted, and has saved nothing.

CONTROL=1 leaves out the second backup and restore."""
from cures_kit import *

with One() as c:
    def run(number):
        return c.show("write", NAME, c.rows("hour.jsonl", [{"id": "k", "n": 1}]), "--add", "n", "--feed", "hourly", "--run", number)

    c.create({"n": "long"}, "--partitions", 2)
    setup(run(1), "no run 1")
    c.must("export", NAME, first := c.scratch / "a.backup")
    setup(run(2), "no run 2")
    c.must("restore", NAME, first, "--confirm", "--leave-feeds")
    if not CONTROL:
        c.must("export", NAME, second := c.scratch / "b.backup")
        c.must("restore", NAME, second, "--confirm")
    verdict([f"the rerun exited with 0, and two runs read {now}"] if run(2) and (now := c.read("k")) != [2] else [])
