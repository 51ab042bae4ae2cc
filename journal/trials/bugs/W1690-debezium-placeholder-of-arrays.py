"""`ingest --unwrap debezium` promises to stop at PostgreSQL's placeholder for an unchanged large value. Debezium's UnchangedToastedPlaceholder has
other forms for integer[], bigint[], uuid[] and hstore, and binary.handling.mode=hex has one for bytea. They are saved over the real value.
CONTROL=1 sends the placeholder of text."""
import hashlib, sys, uuid
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

TEXT = "__debezium_unavailable_value"
FORMS = {  # The column's type, its real value, and the placeholder.
    "bigints": ({"type": "array", "items": "long"}, [1, 2, 3], list(TEXT.encode())),
    "uuids": ({"type": "array", "items": "string"}, [str(uuid.UUID(int=1))], [str(uuid.UUID(bytes=hashlib.md5(TEXT.encode()).digest(), version=3))]),
    "hstore_json": ("string", '{"a":"b"}', json.dumps({TEXT: TEXT}, separators=(",", ":"))),
    "hstore_map": ({"type": "map", "values": "string"}, {"a": "b"}, {TEXT: TEXT}),
    "bytea_hex": ("string", "cafe", TEXT.encode().hex()),
} if not CONTROL else {"text": ("string", "real", TEXT)}

with One() as c, Source() as kafka:
    c.create({"n": "long", **{name: form[0] for name, form in FORMS.items()}}, "--partitions", 2)
    bugs = []
    for name, (_, real, placeholder) in FORMS.items():
        kafka.do("create", name, 1)
        kafka.send(name, [({"id": name}, {"op": op, "before": None, "after": {"id": name, "n": n, name: cell}})
                          for op, n, cell in (("c", 1, real), ("u", 2, placeholder))])
        c.show("ingest", NAME, "--brokers", kafka.address, "--topic", name, "--once", "--from-beginning", "--unwrap", "debezium", "--replace")
        if (row := values(c, NAME, name)[0]) and row[name] != real:
            bugs.append(f"{name} reads {row[name]}, not {real}")
    verdict(bugs)
