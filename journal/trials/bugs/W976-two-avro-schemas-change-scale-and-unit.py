"""Given two --avro schemas that differ in a decimal's scale or a time's unit, `tarn ingest` reads old producers' messages by the newer one.

19.99 is saved as 0.1999, and a time in 2026 as one in 1970. CONTROL=1 gives only the producer's schema. A feed that stops passes."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *

import decimal, io, fastavro


def schema(scale, unit):
    return {"type": "record", "name": "R", "fields": [
        {"name": "id", "type": "string"},
        {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 12, "scale": scale}},
        {"name": "seen", "type": {"type": "long", "logicalType": f"timestamp-{unit}"}}]}


with Plain(servers=1) as c, Source() as k:
    old, new = c.file("old.avsc", json.dumps(schema(2, "millis"))), c.file("new.avsc", json.dumps(schema(4, "micros")))
    c.run("dataset", "create", NAME, "--key", "id", "--schema", new, "--partitions", 2)
    k.do("create", "prices", 1)
    value = io.BytesIO()
    fastavro.schemaless_writer(value, schema(2, "millis"), {"id": "a", "price": decimal.Decimal("19.99"), "seen": 1767225600000})
    k.send("prices", [("a", value.getvalue())])
    done = c.run("ingest", NAME, "--brokers", k.address, "--topic", "prices", "--once", "--avro", old, *([] if CONTROL else ["--avro", new]), check=False, timeout=120)
    print("ingest:", done.returncode, " ".join((done.stdout + done.stderr).split())[-300:])
    [row], wanted = values(c, NAME, "a"), {"price": "19.9900", "seen": "2026-01-01T00:00:00Z"}
    verdict([f"the key reads {row} in place of {wanted}"] if row != wanted and (row or CONTROL) else [])
