"""A late tombstone deletes another feed's newer row, if that feed reads a topic of the same name in another Kafka cluster (S612 again).

CONTROL=1 gives the second topic another name. A feed that stops passes."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
import source
from source import Source, values
from plain import *

PORT = int(os.environ.get("BAR_PORT", 21000))
with Plain(servers=1) as c, Source() as east, Source(PORT + 94) as west:
    def ingest(k, topic, *more):
        done = c.run("ingest", NAME, "--brokers", k.address, "--topic", topic, "--once", *more, check=False, timeout=90)
        print("ingest:", done.returncode, " ".join((done.stdout + done.stderr).split())[:200])
        return done.returncode

    other = "members-west" if CONTROL else "members"
    schema = {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "n", "type": "long"},
              {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}}]}
    c.run("dataset", "create", NAME, "--key", "id", "--schema", c.file("r.avsc", json.dumps(schema)), "--order-by", "at", "--partitions", 2)
    east.do("create", "members", 1)
    west.do("create", other, 1)
    now = int(time.time() * 1000)
    east.send("members", [("a", {"id": "a", "n": 1, "at": now - 60_000})])
    setup(ingest(east, "members") == 0, "no first row")
    # The row was deleted in the east 40 s ago, and made again in the west 20 s ago. The east's connector is behind.
    west.send(other, [("a", {"id": "a", "n": 2, "at": now - 20_000})])
    setup(ingest(west, other, "--from-beginning") == 0 and values(c, NAME, "a")[0]["n"] == 2, "no second row")
    east.send("members", [("a", None)])
    code = ingest(east, "members")
    [row] = values(c, NAME, "a")
    verdict([f"ingest exited with {code}, and the other feed's newer row is gone"] if row is None else [])
