"""`tarn ingest --add` stops where compaction has dropped unread updates, but goes on without a word once compaction is turned off.

CONTROL=1 leaves the topic's configs alone, and the feed stops again."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *

import source
source.PRODUCER = source.PRODUCER.replace('case "delete"', '''case "set" -> admin.incrementalAlterConfigs(Map.of(
  new org.apache.kafka.common.config.ConfigResource(org.apache.kafka.common.config.ConfigResource.Type.TOPIC, w[1]),
  List.of(new AlterConfigOp(new ConfigEntry(w[2], w[3]), AlterConfigOp.OpType.SET)))).all().get(); case "delete"''')

with Plain(servers=1) as c, Source() as k:
    def ingest():
        done = c.run("ingest", NAME, "--brokers", k.address, "--topic", "views", "--once", "--add", "n", check=False, timeout=120)
        print("ingest:", done.returncode, " ".join((done.stdout + done.stderr).split())[:200])
        return done.returncode

    def on_disk():
        try:
            return any(b"7000" in f.read_bytes() for f in (k.dir / "data/views-0").glob("*.log"))
        except FileNotFoundError:
            return True

    c.create({"n": "long"}, "--partitions", 2)
    k.do("create", "views", 1, "cleanup.policy=compact", "segment.ms=500", "min.cleanable.dirty.ratio=0.001")
    k.send("views", [("a", {"n": 1})])
    setup(ingest() == 0, "no first run")
    k.send("views", [("a", {"n": 7000}), ("a", {"n": 1})])
    for i in range(60):
        time.sleep(1)
        k.send("views", [(f"new{i}", {"n": 1})])
        if not on_disk():
            break
    setup(not on_disk() and ingest() == 1, "the feed didn't stop")
    if not CONTROL:
        k.do("set", "views", "cleanup.policy", "delete")
    code = ingest()
    [row] = values(c, NAME, "a")
    verdict([f"ingest exited with 0, and the sum of 7002 reads as {row}"] if code == 0 and row != {"n": 7002} else [])
