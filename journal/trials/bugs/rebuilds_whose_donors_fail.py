"""Empties two servers at a time, and kills or pauses their donors while they copy. A consumer's snapshot and wide reads run meanwhile, and every value is checked.
Then `tarn verify` must pass. It takes a running cluster of three regions, or starts one. Usage: rebuilds_whose_donors_fail.py SECONDS SEED."""
import collections, hashlib, random, sys, threading
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

rng, counts, bugs, done, KEYS = random.Random(int(sys.argv[2])), collections.Counter(), [], threading.Event(), [f"k{i}" for i in range(8_000)]


def row(key):
    return {"text": hashlib.shake_128(key.encode()).hexdigest((50, 4_000, 15_000)[int(key[1:]) % 3])}


def read(region):
    gateway = c.gateway(region)
    while not done.wait(.2):
        status, answer = gateway.post(NAME, "get", {"keys": (keys := random.sample(KEYS, 50)), "timeout_ms": random.choice([20, 5000])})
        counts["get", status] += 1
        bugs.extend(f"{key} is wrong in {region}" for key, value in zip(keys, answer.get("values", [])) if value != row(key))


def consume():
    gateways, start, seen = [c.gateway(region) for region in c.urls], {}, set()
    while not done.wait(.2):
        status, answer = random.choice(gateways).post(NAME, "changes", start)
        counts["changes", status] += 1
        if status == 200:
            seen = (set() if answer["reset"] else seen) | {each["key"] for each in answer["rows"]}
            bugs.extend(f"{each['key']} is wrong in a snapshot" for each in answer["rows"] if each["value"] != row(each["key"]))
            start = {"from": answer["next"]} if answer["more"] else {}
            if not start:
                counts["snapshots"] += 1
                bugs.extend([f"a snapshot has {len(seen)} keys"] * (len(seen) != len(KEYS)))


with Three(servers=3) as c:
    c.create({"text": "string"}, "--partitions", 3)
    c.push([{"id": key, **row(key)} for key in KEYS])
    threads = [threading.Thread(target=consume, daemon=True)] + [threading.Thread(target=read, args=[region], daemon=True) for region in c.urls]
    [thread.start() for thread in threads]
    end = time.time() + int(sys.argv[1])
    while time.time() < end and not bugs:
        servers, region = c.nodes(role="server"), rng.choice(list(c.urls))
        emptied = rng.sample([node for node in servers if node["region"] == region], 2)
        others = [node for node in servers if node not in emptied]
        c.kill(emptied)
        time.sleep(1)
        c.wipe(emptied)
        starting = c.start("local", "up", "--dir", c.dir)
        size = lambda: int(subprocess.run(["du", "-sm", emptied[0]["dir"]], capture_output=True, text=True).stdout.partition("\t")[0] or 0)
        until(lambda: size() > 5, 60)
        print(time.strftime("%T"), "faults begin at", size(), "MB in", emptied[0]["name"], flush=True)
        rng.shuffle(others)
        others.sort(key=lambda node: node["region"] != region)
        c.pause(others[:2])
        time.sleep(rng.uniform(.5, 4))
        c.resume()
        c.kill(rng.sample(others[:4], 2))
        starting.communicate()
        c.run("local", "up", "--dir", c.dir, check=False)
        counts["rounds"] += 1
        if not until(lambda: c.show("verify", NAME), 90):
            bugs.append("verify: " + c.said)
    done.set()
    [thread.join() for thread in threads]
    print(dict(counts))
    verdict(bugs[:10])
