"""Spoils the bases of a running server while ordered puts and additions must be folded over them, mostly the earlier version's, so that reads go on.
Each get and list must have every write that was saved
before its lag, and no value that was never written. Usage: lag_beside_damage.py SECONDS SEED. PLANT=1 holds the sums to a lag of 0."""
import bisect, collections, glob, random, sys, threading
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *


rng, counts, bugs, done = random.Random(int(sys.argv[2])), collections.Counter(), [], threading.Event()
MEMBERS, PROSE = 400, " ".join(f"feature_{n:x}={n % 97}" for n in random.Random(1).sample(range(1 << 24), 200))
saved, begun, lags = collections.defaultdict(list), collections.Counter(), [0]
latest = collections.deque(["m0"], 40)


def padding(key):
    return random.Random(str(key)).randbytes(8_000).hex()


def write():
    gateway = c.gateway("east")
    while not done.wait(.05):
        keys = [(f"m{m}", f"c{rng.randrange(10)}") for m in rng.sample(range(MEMBERS), 20)]
        begun.update(keys)
        status, _ = gateway.post(NAME, "write", {"writes": [{"key": key, "add": {"sum": 1}, "id": f"{key}{begun[key]}"} for key in keys] + [
            {"key": key, "value": {"at": 1, "sum": -9, "text": "outdated"}} for key in keys[:5]]})
        counts["write", status] += 1
        [saved[key].append(time.monotonic()) for key in keys * (status == 200)]
        latest.extend(member for member, _ in keys)


def read():
    gateway = c.gateway("east")
    while not done.wait(.02):
        member, verb, asked = random.choice(latest), random.choice(["get", "list"]), time.monotonic()
        keys = [(member, f"c{i}") for i in range(10)]
        status, answer = gateway.post(NAME, verb, {"keys": keys} if verb == "get" else {"prefix": [member]})
        counts[verb, status] += 1
        if status == 200:
            lags.append(lag := 0 if os.environ.get("PLANT") else answer["lag_ms"])
            counts["version", answer["version"]] += 1
            if answer["version"] == 1 and asked - answer["lag_ms"] / 1000 > swapped:
                bugs.append(f"a {verb} with lag {lag} read the earlier version")
            for key, row in zip(keys, answer["values"] + [None] * 10):
                least = bisect.bisect(saved[key], asked - lag / 1000)
                if not row or row["text"] != f"{key}{PROSE}" + padding(key) * (answer["version"] == 1) or not least <= row["sum"] <= begun[key]:
                    bugs.append(f"a {verb} of {key} with lag {lag} gave {str(row)[:60]}, not {least} to {begun[key]}")


def spoil(file):
    how, size = rng.choice(["bytes", "bytes", "zeros", "cut"]), file.stat().st_size
    with open(file, "r+b") as out:
        for _ in range(40 * (how != "cut")):
            out.seek(rng.randrange(size))
            out.write(b"\x55" if how == "bytes" else bytes(min(4096, size - out.tell())))
        if how == "cut":
            out.truncate(rng.randrange(size))
    counts[file.name, how] += 1


with One() as c:
    fields = [{"name": name, "type": kind} for name, kind in dict(m="string", c="string", at="long", sum="long", text="string").items()]
    c.must("dataset", "create", NAME, "--key", "m,c", "--place-by", "m", "--order-by", "at", "--partitions", 2,
           "--schema", c.file("row.avsc", json.dumps({"type": "record", "name": "R", "fields": fields})))
    rows = [{"m": f"m{m}", "c": f"c{i}", "at": 5, "sum": 0, "text": f"{f'm{m}', f'c{i}'}{PROSE}"} for m in range(MEMBERS) for i in range(10)]
    servers, began, coding = c.nodes(role="server"), time.time(), "--compress" if int(sys.argv[2]) % 2 else "--no-compress"
    c.push([row | {"text": row["text"] + padding((row["m"], row["c"]))} for row in rows], coding)
    earlier = {base.name for server in servers for base in pathlib.Path(server["dir"]).rglob("base-*") if base.stat().st_mtime > began}
    c.push(rows, coding)
    swapped = time.monotonic()
    threads = [threading.Thread(target=work, daemon=True) for work in (write, read, read)]
    [thread.start() for thread in threads]
    end = time.time() + int(sys.argv[1])
    while time.time() < end and not bugs:
        time.sleep(rng.choice([.1, .1, .3, 1, 4]))
        name, served_too = rng.choice(["blocks", "blocks", "index", "prefixes"]), rng.random() < .2
        for server in rng.sample(servers, rng.randint(1, len(servers))):
            for file in map(pathlib.Path, glob.glob(f"{server['dir']}/replicas/*/base-*/{name}")):
                with contextlib.suppress(OSError, ValueError):
                    if file.stat().st_mtime > began and (file.parent / "index").exists() and (served_too or file.parent.name in earlier):
                        spoil(file)
    done.set()
    [thread.join() for thread in threads]
    print(sorted(counts.items(), key=str), "longest lag", max(lag for lag in lags if lag < 2**31 - 1), "servers up", len(c.nodes(role="server", up=True)))
    verdict(bugs[:10])
