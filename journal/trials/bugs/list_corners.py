"""Lists against gets where they meet key types, schema changes, expiry, event order, held pushes, labels and groups. RUNNING names a local cluster that is up."""
import sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

base.TARN = pathlib.Path(os.environ.get("PROGRAM", TARN))
bugs, made = [], []


def logical(kind, name, **more):
    return {"type": kind, "logicalType": name, **more}


ASCENDING = {  # Each type's values, in their order.
    "long": ("long", [-(1 << 63), -10, -9, 0, 9, 10, (1 << 63) - 1]), "bool": ("boolean", [False, True]),
    "text": ("string", ["", " ", ",", "1", "10", "9", "A", "\\", "\\,", "a", "é", "\uffee", "😀"]),
    "bytes": ("bytes", ["", "AA==", "LA==", "XA==", "fw==", "gA==", "/w=="]),
    "enum": ({"type": "enum", "name": "E", "symbols": ["Z", "A", "M"]}, ["Z", "A", "M"]),
    "decimal": (logical("bytes", "decimal", precision=9, scale=2), ["-10.00", "-9.50", "0.00", "9.50", "10.00"]),
    "date": (logical("int", "date"), ["1900-01-01", "1969-12-31", "2024-01-02"]),
    "time": (logical("long", "timestamp-micros"), ["1950-01-02T03:04:05Z", "2024-01-02T03:04:05Z", "2024-01-02T03:04:05.500Z"]),
    "span": (logical("long", "duration-millis"), ["PT-1S", "PT9S", "PT10S", "PT1M30S"]),
    "uuid": (logical("string", "uuid"), [f"{d}0000000-0000-0000-0000-000000000000" for d in "07af"])}


class Set:
    def __init__(self, tag, key_type, fields, *options):
        self.name, self.session = f"{NAME}-{tag}", ""
        self.schema = lambda fields: {"type": "record", "name": "R", "fields": [{"name": "m", "type": key_type}, {
            "name": "c", "type": key_type["name"] if "name" in key_type else key_type}, *fields]}
        c.run("dataset", "create", self.name, "--key", "m,c", "--place-by", "m", "--partitions", 1, "--schema", self.file(fields), *options)
        made.append(self.name)

    def file(self, fields):
        return c.file(self.name + ".avsc", json.dumps(self.schema(fields)))

    def __call__(self, verb, **body):
        for _ in range(40):
            status, answer = c.gateway("east").post(self.name, verb, {**({} if "push" in body else {"session": self.session}), **body})
            if status < 429:
                break
            time.sleep(.5)
        self.session = answer.get("session") or self.session
        return answer

    def push(self, rows, *options):
        return c.json("push", self.name, c.rows("rows.jsonl", rows), "--as-of", c.cut(self.name), *options)

    def expect(self, what, prefix, items, **body):
        answer = self("list", prefix=[prefix], **body)
        keys = [[prefix, item] for item in items]
        named = {k: v for k, v in body.items() if k not in ("order_by", "limit")}
        if answer.get("keys") != keys or (keys and answer["values"] != self("get", keys=keys, **named).get("values")):
            bugs.append(f"{self.name}, {what}, {prefix!r} {body}: {str(answer)[:400]}, not {items}")


def optional(name, kind, **more):
    return {"name": name, "type": ["null", kind], "default": None, **more}


with One() as c:
    for tag, (kind, values) in ASCENDING.items():
        d = Set(tag, kind, [optional("v", kind["name"] if "name" in kind else kind)])
        saved = d("write", writes=[{"key": [m, item], "value": {"v": v}} for m in values for item, v in zip(values, values[::-1])])
        setup("saved" in saved, saved)
        for m in values:
            d.expect("by key", m, values)
            d.expect("by key, cut short", m, values[:2], limit=2)
            d.expect("by key column", m, values[::-1], order_by="-c")
            d.expect("by field", m, values[::-1], order_by="v")
            d.expect("projected", m, values, order_by="-v", fields=[])

    d = Set("schemas", "long", [optional("a", "long")])
    d.push([{"m": 1, "c": n, "a": n} for n in (1, 2)])
    c.run("dataset", "schema", d.name, d.file([optional("b", "long", aliases=["a"]), {"name": "rank", "type": "long", "default": 5}]))
    d("write", writes=[{"key": [1, 3], "value": {"b": 0, "rank": 9}}, {"key": [1, 4], "value": {"b": 9, "rank": 1}}, {"key": [1, 2], "set": {"rank": 7}},
                       {"key": [1, 5], "add": {"b": 5}}])
    d.expect("a default", 1, [4, 1, 5, 2, 3], order_by="rank")
    d.expect("a new name", 1, [3, 1, 2, 5, 4], order_by="b")
    held = d.push([{"m": 1, "c": n, "b": n, "rank": 0, "extra": -n} for n in (7, 8)], "--hold")["push"]
    d.expect("a held push", 1, [8, 7], order_by="extra", push=held)
    d.expect("beside a held push", 1, [1, 2, 3, 4, 5])
    d("erase", prefixes=[[1]])
    d.expect("an erased prefix", 1, [])
    time.sleep(3)
    d.expect("an erased prefix", 1, [], push=held)

    d = Set("expiry", "long", [optional("a", "long")], "--ttl", "8s")
    d.push([{"m": 1, "c": n, "a": n} for n in (1, 2, 3)])
    d("write", writes=[{"key": [1, 1], "value": {"a": 9}}, {"key": [1, 2], "delete": True}, {"key": [1, 4], "value": {"a": 4}}, {"key": [1, 5], "add": {"a": 1}}])
    until(lambda: d("get", keys=[[1, 4], [1, 5]])["values"] == [None, None], 60)
    d.expect("expired", 1, [n for n, row in enumerate(d("get", keys=[[1, n] for n in range(6)])["values"]) if row])

    d = Set("order", "long", [{"name": "t", "type": "long"}], "--order-by", "t")
    d.push([{"m": 1, "c": n, "t": 5} for n in (1, 2, 3)])
    d("write", writes=[{"key": [1, 1], "delete": True, "at": 4}, {"key": [1, 2], "delete": True, "at": 6}, {"key": [1, 2], "value": {"t": 5}},
                       {"key": [1, 3], "value": {"t": 1}}, {"key": [1, 4], "value": {"t": 3}}])
    d.expect("late writes", 1, [4, 1, 3], order_by="t")
    d.push([{"m": 1, "c": n, "t": 5} for n in (1, 3, 6)])
    d.expect("carried deletes", 1, [1, 3, 6])

    one, two = (Set(tag, "long", [optional("a", "long")]) for tag in ("one", "two"))
    c.run("group", "create", NAME + "-g", one.name, two.name)
    for model in 1, 2:
        for d in one, two:
            d.push([{"m": 1, "c": model, "a": model}], "--label", f"m{model}")
        c.run("activate", NAME + "-g", check=False)
    one("write", writes=[{"key": [1, 10 + n], "value": {"a": n}, "label": f"m{n}"} for n in (1, 2)] + [{"key": [1, 20], "value": {"a": 0}}])
    for model in 1, 2:
        one.expect("labelled writes", 1, [model, 10 + model, 20], label=f"m{model}")
    c.run("group", "delete", NAME + "-g", check=False)
    for name in made:
        c.run("dataset", "delete", name, "--confirm", check=False)
    verdict(bugs)
