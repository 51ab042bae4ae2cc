"""A restore says "writes and patches from now on are kept". A write and a patch come after that line, while the restore loads. The feed then sends its
messages from before the cut again. An old put replaces the newer write, and an old addition counts a second time over the patch, which has it already.

The dataset now refuses both. This copy takes that refusal, and then makes them once the feeds have caught up.
CONTROL=1 writes and patches once the feed has caught up."""
from cures_kit import *

with One() as c, Source() as kafka:
    def ingest():
        c.must("ingest", NAME, "--brokers", kafka.address, "--topic", "rows", "--once", "--from-beginning")
        c.must("ingest", NAME, "--brokers", kafka.address, "--topic", "views", "--once", "--from-beginning", "--add", "n")

    def send(n):
        kafka.send("rows", [("row", {"id": "row", "n": n})])
        kafka.send("views", [("sum", {"id": "sum", "n": 1})])
        ingest()

    def correct():
        c.write({"key": "row", "value": {"n": 3}})
        c.must("push", NAME, c.rows("patch.jsonl", [{"id": "sum", "n": 2}]), "--patch", "--as-of", c.cut())

    c.create({"n": "long"}, "--partitions", 2)
    c.must("push", NAME, c.rows("night.jsonl", [{"id": f"k{i}", "n": 1} for i in range(50_000)]))
    for topic in "rows", "views":
        kafka.do("create", topic, 1)
    send(1)
    c.must("export", NAME, backup := c.scratch / "a.backup")
    send(2)
    restore = c.frozen_restore(NAME, backup)
    if not CONTROL:
        taken = c.call("write", writes=[{"key": "row", "value": {"n": 3}}])[0] == 200
        taken |= c.show("push", NAME, c.rows("patch.jsonl", [{"id": "sum", "n": 2}]), "--patch", "--as-of", c.cut())
    setup(c.thaw(restore), "no restore")
    ingest()
    if CONTROL or not taken:
        correct()
    verdict([f"the written and the patched key read {now}, not [3, 2]"] if (now := c.read("row", "sum")) != [3, 2] else [])
