"""S613's three parts, and the advised way on after each of the feed's new refusals. It needs the reproductions' services/ on PYTHONPATH."""
import uuid
from source import Source, values
from registry import Registry, avro
from plain import *


def record(name, **fields):
    return {"type": "record", "name": name, "fields": [{"name": field, "type": kind} for field, kind in fields.items()]}


with Plain(servers=1) as c, Source() as k, Registry() as registry:
    bugs = []

    def case(topic, messages, *steps, **how):
        """Each step is the options, a word of the refusal or None, and the row of the topic's name afterward."""
        c.write({"key": topic, "value": {"n": 1}})
        k.do("create", topic, 1)
        k.send(topic, messages, **how)
        for options, refusal, row in steps:
            done = c.run("ingest", NAME, "--brokers", k.address, "--topic", topic, "--once", "--from-beginning", *options, check=False, timeout=150)
            [read] = values(c, NAME, topic)
            print(topic, done.returncode, read, done.stderr.splitlines()[-1][:330], flush=True)
            if read != row or bool(done.returncode) != bool(refusal) or (refusal or "") not in done.stderr:
                bugs.append(f"{topic} {options}: exit {done.returncode}, and the row reads {read}")

    c.create({"n": "long"}, "--partitions", 1)
    old, by_registry = {"n": 1}, ["--schema-registry", registry.url]
    case("envelope", [("envelope", {"before": None, "after": {"id": "envelope", "n": 2}, "op": "u"})],
         (["--ignore-unknown", "--replace", "--skip-bad"], "is an envelope", old))
    case("struct", [("Struct{id=struct}", None)], ([], "--keys struct", old), (["--keys", "struct"], None, None))
    case("run", [("run", {"n": [1]})] * 30 + [("run", {"n": 2})], (["--skip-bad"], "offset 0:", old), (["--skip-bad", "--confirm=bad-run"], None, {"n": 2}))
    row, guids = record("R", n="long"), {"key": uuid.uuid4(), "value": uuid.uuid4()}
    registry.paths.update({f"/schemas/guids/{guids[part]}": {"schema": json.dumps(schema)} for part, schema in (("key", "string"), ("value", row))})
    case("headers", [(avro("string", "headers"), avro(row, {"n": 2}))],
         (["--avro", c.file("r.avsc", json.dumps(row))], "--schema-registry", old), (by_registry, None, {"n": 2}),
         headers={f"__{part}_schema_id": b"\1" + guid.bytes for part, guid in guids.items()})
    wider = record("R", n="long", m="long")
    case("unwritten", [('"unwritten"', avro(wider, {"n": 2, "m": 2}))], (["--avro", c.file("w.avsc", json.dumps(wider))], "--keys", old))
    envelope = record("E", after=record("V", id="string", n="long"), op="string")
    case("schema", [("schema", registry.add(envelope) + avro(envelope, {"after": {"id": "schema", "n": 2}, "op": "u"}))], (by_registry, "is an envelope", old))
    case("written", [("written", avro(wider, {"n": 2, "m": 2}))], (["--avro", c.scratch / "w.avsc"], None, {"n": 2, "m": 2}))
    verdict(bugs)
