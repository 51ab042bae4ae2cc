"""Kills log nodes together, often while another is paused and so takes itself for the leader, beside writers of values that the log compresses against each other.
Every saved write must be readable in each region at the end, also by servers that were emptied. Usage: log_nodes_die_together.py SECONDS SEED."""
import collections, itertools, random, sys, threading
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

rng, counts, saved, done = random.Random(int(sys.argv[2])), collections.Counter(), [], threading.Event()
PROSE = " ".join(f"feature_{n:x}={n % 97}" for n in random.Random(1).sample(range(1 << 24), 500))


def text(key):
    return key + PROSE + key * 200


def write(region):
    gateway = c.gateway(region)
    for n in itertools.takewhile(lambda _: not done.wait(.05), itertools.count()):
        keys = [f"{region}-{n}-{i}" for i in range(3)]
        status, _ = gateway.post(NAME, "write", {"writes": [{"key": key, "value": {"text": text(key)}} for key in keys]})
        counts[status] += 1
        saved.extend(keys * (status == 200))


def wrong():
    found = []
    for region, at in itertools.product(c.urls, range(0, len(saved), 100)):
        keys = saved[at:at + 100]
        values = until(lambda: (answer := c.call("get", region, keys=keys)[1]).get("lag_ms", 1e9) < 1000 * (time.time() - ended) and answer["values"], 90)
        setup(values, "no fresh read")
        found += [f"{key} in {region}" for key, row in zip(keys, values) if row != {"text": text(key)}]
    return found


def start():
    c.run("local", "up", "--dir", c.dir, check=False)


with Plain(servers=1) as c:
    c.create({"text": "string"}, "--partitions", 3)
    writers = [threading.Thread(target=write, args=[region], daemon=True) for region in c.urls]
    [writer.start() for writer in writers]
    end = time.time() + int(sys.argv[1])
    while time.time() < end:
        before = len(saved)
        setup(until(lambda: len(saved) > before + 200, 180), "writes don't go on")
        rng.shuffle(logs := c.nodes(role="log"))
        fault = rng.choice(["all", "two and a pause", "one and a pause", "twice"])
        print(time.strftime("%T"), fault, len(saved), flush=True)
        counts[fault] += 1
        if "pause" in fault:
            c.pause([logs.pop()])
            threading.Timer(rng.uniform(4, 20), c.resume).start()
        c.kill(logs[:1] if fault.startswith("one") else logs)
        time.sleep(.5)
        start()
        if fault == "twice":
            c.kill(rng.sample(c.nodes(role="log"), 2))
            time.sleep(.5)
            start()
    done.set()
    [writer.join() for writer in writers]
    ended = time.time()
    bugs = wrong()
    c.kill(servers := c.nodes(role="server"))
    time.sleep(1)
    c.wipe(servers)
    start()
    print(dict(counts), len(saved), "saved")
    verdict((bugs + wrong())[:10])
