"""In a dataset with --order-by, `tarn ingest` goes on without a word where compaction has dropped a key's newest row for a late one.

CONTROL=1 doesn't compact the topic. A feed that stops passes."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *


with Plain(servers=1) as c, Source() as k:
    def ingest():
        return c.run("ingest", NAME, "--brokers", k.address, "--topic", "members", "--once", "--delete-if", "gone", check=False, timeout=120)

    def on_disk():
        try:
            return any(b"Lisbon" in f.read_bytes() for f in (k.dir / "data/members-0").glob("*.log"))
        except FileNotFoundError:
            return True

    def row(key, updated, city, gone=False):
        return key, {"id": key, "updated": updated, "city": city, "gone": gone}

    c.create({"updated": "long", "city": "string"}, "--partitions", 2, "--order-by", "updated")
    k.do("create", "members", 1, f"cleanup.policy={'delete' if CONTROL else 'compact'}", "segment.ms=500", "min.cleanable.dirty.ratio=0.001")
    k.send("members", [row("a", 1, "Oslo"), row("b", 1, "Oslo")])
    setup(ingest().returncode == 0, "no first run")
    k.send("members", [row("a", 3, "Lisbon"), row("b", 3, "Lisbon", True), row("a", 2, "Rome"), row("b", 2, "Rome")])
    for i in range(5 if CONTROL else 60):
        time.sleep(1)
        k.send("members", [row(f"new{i}", 1, "Oslo")])
        if not on_disk():
            break
    setup(on_disk() == CONTROL, "Kafka didn't compact the topic")
    done = ingest()
    print("ingest:", done.returncode, " ".join((done.stdout + done.stderr).split())[-300:])
    rows, wanted = values(c, NAME, "a", "b"), [{"updated": 3, "city": "Lisbon"}, None]
    verdict([f"ingest exited with 0, and the keys read {rows} in place of {wanted}"] if done.returncode == 0 and rows != wanted else [])
