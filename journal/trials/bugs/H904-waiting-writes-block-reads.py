"""HTTP writes that wait for the log hold the gateway's room for JSON and replies, so ordinary batch-gets hang and fail (promises 5, 48, 49).

FAULT=region freezes one other region instead of pausing the log. CONTROL=1 has the same fault, and no writers."""
import collections, random, sys, threading
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/writes"]
from logkit import *

WRITERS, REGION = int(os.environ.get("WRITERS", 160)), os.environ.get("FAULT") == "region"
ROW, KEYS = {f"f{n}": n for n in range(20)}, [f"k{n}" for n in range(2000)]
done, reads = threading.Event(), []


def body(prefix, rows):
    return {"writes": [{"key": f"{prefix}{n}", "value": ROW} for n in range(rows)]}


def writer(number):
    mine = body(f"w{number}-", (10, 30, 100, 500)[number % 4])
    while not done.wait(random.random() * 2):
        s.post("central", "d", "write", mine)


def reader():
    while not done.wait(.2):
        began = time.time()
        status = s.post("central", "d", "get", {"keys": KEYS[:1000], "timeout_ms": 1000})[0]
        reads.append((began, status, time.time() - began))


with KitSite().up() as s:
    schema = s.dir / "wide.avsc"
    schema.write_text(json.dumps({"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}] + [{"name": f, "type": "long"} for f in ROW]}))
    s.run("dataset", "create", "d", "--key", "id", "--schema", schema, "--partitions", 6)
    setup(until(lambda: s.post("central", "d", "write", body("k", 2000))[0] == 200, 90), "no first write")
    threads = [threading.Thread(target=writer, args=(n,)) for n in range(0 if CONTROL else WRITERS)] + [threading.Thread(target=reader) for _ in range(2)]
    [t.start() for t in threads]
    time.sleep(12)
    victims, struck = s.names(region="west") if REGION else s.names(role="log"), time.time()
    s.stop(*victims, sig=signal.SIGSTOP)
    time.sleep(25)
    ended = time.time()
    done.set()
    s.stop(*victims, sig=signal.SIGCONT)
    [t.join() for t in threads]
    for name, part in ("before", [r for r in reads if struck - 6 < r[0] < struck - 1]), ("during", [r for r in reads if struck < r[0] < ended]):
        print(f"reads {name}: {dict(collections.Counter(r[1] for r in part))}, longest {max(r[2] for r in part):.1f} s")
    require(all(status == 200 and took < 2.5 for _, status, took in part), "BUG: reads failed, or took far longer than their timeout of 1 s")
    print("ok")
