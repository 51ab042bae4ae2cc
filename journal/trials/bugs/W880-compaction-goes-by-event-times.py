"""`ingest --add` goes on silently where compaction has dropped unread additions, if the messages carry their events' times (W646 again).

The topic keeps messages for an hour, and the feed is down for seconds. The producer is two hours behind. CONTROL=1 stamps the present time."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
import source
from source import Source, values
from plain import *

# "stamp MS" gives the following messages that timestamp.
source.PRODUCER = (source.PRODUCER.replace("BufferedReader in =", "Long stamp = null; BufferedReader in =")
    .replace("Integer.valueOf(w[2]), bytes", "Integer.valueOf(w[2]), stamp, bytes")
    .replace("case \"delete\"", "case \"stamp\" -> stamp = Long.valueOf(w[1]); case \"delete\""))

with Plain(servers=1) as c, Source() as k:
    def ingest():
        return c.run("ingest", NAME, "--brokers", k.address, "--topic", "views", "--once", "--add", "n", check=False, timeout=90)

    def on_disk():
        try:
            return any(b"Lisbon" in f.read_bytes() for f in (k.dir / "data/views-0").glob("*.log"))
        except FileNotFoundError:
            return True

    c.create({"n": "long", "city": "string"}, "--partitions", 2)
    k.do("create", "views", 1, "cleanup.policy=compact", "min.compaction.lag.ms=3600000", "segment.ms=500", "min.cleanable.dirty.ratio=0.001")

    def send(messages):
        k.do("stamp", int(time.time() * 1000) - (0 if CONTROL else 7_200_000))
        k.send("views", messages)

    send([("a", {"id": "a", "n": 1, "city": "Oslo"})])
    setup(ingest().returncode == 0, "the first run failed")
    send([("a", {"id": "a", "city": "Lisbon"})] + [("a", {"id": "a", "n": 1})] * 9)
    for i in range(8 if CONTROL else 60):
        time.sleep(1)
        send([(f"new{i}", {"id": f"new{i}", "n": 1})])
        if not on_disk():
            break
    setup(on_disk() == CONTROL, "Kafka didn't compact the topic")
    done = ingest()
    [row] = values(c, NAME, "a")
    print("ingest:", done.returncode, " ".join((done.stdout + done.stderr).split())[-300:])
    setup(done.returncode == 0 or not CONTROL, "the control was refused")
    wanted = {"n": 10, "city": "Lisbon"}
    verdict([f"ingest exited with 0, and the key reads {row} in place of {wanted}"] if done.returncode == 0 and row != wanted else [])
