"""Corners of the change feed: bytes, large rows, uneven parts through growths, canaries, ledgers, large prefixes, a dataset made anew, and bad tokens."""
import base64, random, sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *
import cli

bugs = []


def run(*words):
    ran = cli.tarn(*words, "--json")
    if flag := ran.returncode and re.search(r"--confirm=[\w@,-]+", ran.stdout):
        return run(*words, flag[0])
    setup(ran.returncode == 0, f"{words[:2]}: {ran.stdout}{ran.stderr}")
    return json.loads(ran.stdout)


def post(name, verb, **body):
    for _ in range(100):
        status, answer = c.gateway("east").post(name, verb, body)
        if status not in (429, 503, 599):
            break
        time.sleep(.3)
    setup(status == 200, f"{verb}: {status} {answer}")
    return answer


class Copy:
    def __init__(self, name, parts=1):
        self.name, self.tokens, self.parts = name, [None] * parts, [{} for _ in range(parts)]

    def expect(self, step, wanted, resets=None):
        since, reset, sent = time.time(), False, 0
        for part, rows in enumerate(self.parts):
            while True:
                asked, token = time.time(), self.tokens[part]
                answer = post(self.name, "changes", part=[part, len(self.parts)], wait_ms=50, **({"from": token} if token else {}))
                if answer["reset"]:
                    rows.clear()
                reset, sent, self.tokens[part] = reset or answer["reset"], sent + len(answer["rows"]), answer["next"]
                rows.update({row["id"]: (json.dumps(row.get("key")), row.get("error") or row["value"]) for row in answer["rows"]})
                if not answer["more"] and asked - answer["lag_ms"] / 1000 > since:
                    break
                setup(time.time() < since + 120, f"{step} never catches up")
        has = sorted((row for rows in self.parts for row in rows.values() if row[1] is not None), key=lambda row: row[0])
        right = has == sorted(((json.dumps(key), value) for key, value in wanted.items()), key=lambda row: row[0])
        print(f"{step}: {len(has)} rows of {len(wanted)}, {sent} sent, reset {reset}, {time.time() - since:.1f} s", "" if right else f"WRONG {str(has)[:500]}", flush=True)
        if not right or resets not in (None, reset):
            bugs.append(f"{step}: right {right}, reset {reset}")


def create(name, key, *options, **fields):
    schema = [{"name": column, "type": "string"} for column in key.split(",")] + [
        {"name": field, "type": ["null", kind], "default": None} for field, kind in (fields or {"n": "long"}).items()]
    run("dataset", "create", name, "--key", key, "--schema", c.file(name + ".avsc", json.dumps({"type": "record", "name": "R", "fields": schema})), *options)


def push(name, rows, *options):
    lines = [({"id": key} if isinstance(key, str) else dict(zip("mc", key))) | value for key, value in rows.items()]
    return run("push", name, c.rows(name + ".jsonl", lines), *options)


def put(name, rows):
    post(name, "write", writes=[{"key": key, "value": value} for key, value in rows.items()])


def opaque(name):
    run("dataset", "create", name, "--bytes", "--partitions", 1)
    (copy := Copy(name)).expect("empty", {})
    values = [b"", b"\0", b"\x28\xb5\x2f\xfd", b"\x28\xb5\x2f\xfdabc", b"\x28\xb5\x2f\xfd" * 900, b"ab" * 400_000] + [random.randbytes(900_000) for _ in range(45)]
    rows = {f"k{i}": base64.b64encode(value).decode() for i, value in enumerate(values)}
    for key, value in rows.items():
        put(name, {key: value})
    copy.expect("bytes", rows, False)
    Copy(name).expect("a snapshot of bytes", rows)


def outgrown(name):
    create(name, "id", "--partitions", 1, items={"type": "array", "items": "string"})
    (copy := Copy(name)).expect("empty", {})
    items = [base64.b64encode(random.randbytes(600_000)).decode() for _ in range(90)]
    for count, item in enumerate(items, 1):
        post(name, "write", writes=[{"key": "big", "append": {"items": [item]}, "keep_last": 100}, {"key": "small", "value": {"items": ["x"]}}])
        if count in (3, 40, 90):
            copy.expect(f"a row of {count * .8:.0f} MB", {"big": {"items": items[:count]} if count < 90 else "TOO_LARGE", "small": {"items": ["x"]}}, False)
    put(name, {"big": {"items": []}})
    copy.expect("shrunk again", {"big": {"items": []}, "small": {"items": ["x"]}}, False)


def uneven(name):
    create(name, "id", "--partitions", 3, "--retire-after", "1s")
    push(name, rows := {f"k{i}": {"n": i} for i in range(60_000)})
    copies = [Copy(name, parts) for parts in (1, 2, 7, 13)]
    for partitions in 6, 24, 0:
        for copy in copies:
            copy.expect(f"{len(copy.parts)} parts before {partitions} partitions", rows, None if partitions == 6 else False)
        put(name, more := {f"k{random.randrange(70_000)}": {"n": -partitions} for _ in range(500)})
        rows |= more
        if partitions:
            setup(until(lambda: not cli.tarn("dataset", "grow", name, "--partitions", partitions).returncode, 120), "no growth")


def canary(name):
    create(name, "id", "--partitions", 2)
    push(name, rows := {"a": {"n": 1}, "b": {"n": 1}})
    (copy := Copy(name)).expect("pushed", rows)
    for patch in False, True:
        options = ["--patch", "--as-of", run("cut", name)["cut"]] * patch
        push(name, {"a": {"n": 2}, "c": {"n": 2}}, "--hold", *options)
        run("activate", name, "--canary", "east")
        copy.expect(f"a canary {options[:1]}", rows, False)
        run("abort", name)
        copy.expect("its abort", rows, False)


def ledgers(name):
    for each in name, name + "x":
        create(each, "m,c", "--place-by", "m", "--partitions", 2)
    rows = {(f"m{m}", f"c{i}"): {"n": i} for m, size in enumerate([3, 3, 3, 9_000, 11_000]) for i in range(size)}
    push(name, rows)
    put(name, streamed := {("m0", "new"): {"n": 1}, ("m9", "new"): {"n": 1}})
    (copy := Copy(name, 2)).expect("pushed", rows := rows | streamed)
    post(name + "x", "erase", prefixes=[["m0"], ["m9"]])
    post(name + "x", "erase", keys=[["m1", "c1"]])
    run("erase", name + "x", "--save-ledger", c.scratch / "ledger")
    run("erase", name, "--ledger", c.scratch / "ledger")
    copy.expect("a ledger", rows := {k: v for k, v in rows.items() if k[0] not in ("m0", "m9") and k != ("m1", "c1")}, False)
    for member, resets in ("m3", False), ("m4", True):
        post(name, "erase", prefixes=[[member]])
        copy.expect(f"erased {member}", rows := {k: v for k, v in rows.items() if k[0] != member}, resets)
    run("dataset", "delete", name + "x", "--confirm")


def anew(name):
    create(name, "id", "--partitions", 4)
    put(name, rows := {f"k{i}": {"n": i} for i in range(50)})
    (copy := Copy(name)).expect("streamed", rows)
    token = copy.tokens[0]
    for bad in [{"from": token[:-2]}, {"from": token + "A"}, {"from": ""}, {"from": "x" * 3_000_000}, {"from": 7}, {"from": token, "part": [1, 2]}, {"part": [2, 2]},
                {"part": [-1, 2]}, {"part": [0, 0]}, {"part": [2**31 - 2, 2**31 - 1]}, {"wait_ms": 10**12}, {"wait_ms": -1}, {"timeout_ms": 0}]:
        status, answer = c.gateway("east").post(name, "changes", bad)
        print(str(bad)[:50], status, str(answer)[:130])
        if status >= 500:
            bugs.append(f"{str(bad)[:50]} gave {status}")
    run("dataset", "delete", name, "--confirm")
    create(name, "id", "--partitions", 1)
    put(name, rows := {"other": {"n": 1}})
    copy.expect("made anew", rows, True)


def overhasty(name):
    """Its calls have little time, and many fail."""
    create(name, "id", "--partitions", 12)
    push(name, rows := {f"k{i}": {"n": i} for i in range(100_000)})
    copy, gateway = Copy(name), c.gateway("east")
    for _ in range(300):
        status, answer = gateway.post(name, "changes", {"timeout_ms": random.choice([1, 3, 10, 30]), **({"from": copy.tokens[0]} if copy.tokens[0] else {})})
        if status == 200:
            copy.parts[0].update({row["id"]: (json.dumps(row["key"]), row["value"]) for row in answer["rows"]})
            copy.tokens[0] = answer["next"]
    copy.expect("hasty calls", rows)


with One() as c:
    os.environ["TARN_CLUSTER"] = c.env["TARN_CLUSTER"]
    for case in sys.argv[1:] or "opaque outgrown uneven canary ledgers anew overhasty".split():
        print("==", case, flush=True)
        try:
            globals()[case](NAME + case)
        except SystemExit:
            bugs.append(case + " stopped")
        run("dataset", "delete", NAME + case, "--confirm")
    verdict(bugs)
