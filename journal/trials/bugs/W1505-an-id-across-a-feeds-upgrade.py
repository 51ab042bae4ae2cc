"""Stands in for feed_upgrade_counts_an_id_twice.py, whose feed of 0.4.0 is refused. The old feed is that of TARN_PREVIOUS_RELEASE, and the verdict is the same.

An event is sent twice, once before the feed's upgrade and once after it. That happens after a restore by the old command, and again after one by the new.
CONTROL=1 leaves the restores out."""
from cures_kit import *

with Old() as c, Source() as kafka:
    def start(program):
        return c.start("ingest", NAME, "--brokers", kafka.address, "--topic", "views", "--add", "n", "--id", "event", "--delete-if", "gone", "--once", program=program)

    def ingest(program):
        return c.end(start(program))

    def views(*amounts):
        kafka.send("views", [("a", {"id": "a", "n": n, "event": f"e{n}", "gone": False}) for n in amounts])

    def restore(program, backup):
        if not CONTROL:
            c.must("export", NAME, c.scratch / backup, program=program)
            c.must("restore", NAME, c.scratch / backup, "--confirm", program=program)

    c.create({"n": "long"})
    kafka.do("create", "views", 1)
    views(1)
    setup(ingest(OLD), "the first run failed")
    restore(OLD, "old.backup")
    views(10)
    setup(ingest(OLD), "the second run failed")
    c.upgrade()
    views(10, 100)
    setup(ingest(TARN), "the first new run failed")
    restore(TARN, "new.backup")
    views(1000)
    # In format 6 the old feed is refused. Without a restore it goes on trying.
    refused = start(OLD)
    until(lambda: refused.poll() is not None, 40)
    refused.terminate()
    c.end(refused)
    views(1000, 10000)
    setup(ingest(TARN), "the last run failed")
    verdict([] if (read := c.read("a")) == [11111] else [f"five events add up to 11111, and the key reads {read}"])
