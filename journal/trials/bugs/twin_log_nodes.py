"""Runs a second process of one log node, on other ports and on a clone of its disk or an empty one, beside writers. The other log nodes are then
killed and paused in turn, so that the quorum changes its leader, and one of the twins goes for good. Every saved write must be readable in each region at the end,
also by servers that were emptied. Usage: twin_log_nodes.py SECONDS SEED."""
import collections, itertools, random, sys, threading
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

rng, counts, saved, done = random.Random(int(sys.argv[2])), collections.Counter(), [], threading.Event()
PROGRAM = os.environ.get("PROGRAM", TARN)


def say(*words):
    print(time.strftime("%T"), *words, len(saved), "saved", flush=True)


def write(region):
    gateway = c.gateway(region)
    for n in itertools.takewhile(lambda _: not done.wait(.1), itertools.count()):
        keys = [f"{region}-{n}-{i}" for i in range(3)]
        status, _ = gateway.post(NAME, "write", {"writes": [{"key": key, "value": {"text": key}} for key in keys]})
        counts[status] += 1
        saved.extend(keys * (status == 200))


def wrong():
    found = []
    for region, at in itertools.product(c.urls, range(0, len(saved), 500)):
        keys = saved[at:at + 500]
        values = until(lambda: (answer := c.call("get", region, keys=keys)[1]).get("lag_ms", 1e9) < 1000 * (time.time() - ended) and answer["values"], 120)
        setup(values, "no fresh read")
        found += [f"{key} in {region}" for key, row in zip(keys, values) if row != {"text": key}]
    return found


def start(*nodes):
    for node in nodes:
        subprocess.run([PROGRAM, "local", "start", "--dir", c.dir, node["name"]], capture_output=True)


def twin_of(node, cloned):
    folder, text = c.scratch / f"twin-{counts['twins']}", (c.dir / "cluster.toml").read_text()
    counts["twins"] += 1
    (folder / "data").mkdir(parents=True)
    if cloned:
        c.pause([node])
        shutil.copytree(node["dir"], folder / "data" / node["name"])
        c.resume()
    (folder / "cluster.toml").write_text(re.sub(rf'(name = "{node["name"]}"[^[]*port = )(\d+)', lambda m: m[1] + str(int(m[2]) + 300), text))
    out = open(folder / "out.log", "w")
    return subprocess.Popen([PROGRAM, "log", node["name"], "--cluster", folder / "cluster.toml"], stdout=out, stderr=out), folder


with Plain(servers=1) as c:
    c.create({"text": "string"}, "--partitions", 3)
    writers = [threading.Thread(target=write, args=[region], daemon=True) for region in c.urls]
    [writer.start() for writer in writers]
    end = time.time() + int(sys.argv[1])
    while time.time() < end:
        before = len(saved)
        setup(until(lambda: len(saved) > before + 400, 180), "writes don't go on")
        rng.shuffle(logs := c.nodes(role="log"))
        first, cloned, frozen = logs.pop(), rng.random() < .7, rng.random() < .6
        say("a twin of", first["name"], "cloned" if cloned else "empty", "while the first is paused" * frozen)
        twin, folder = twin_of(first, cloned)
        try:
            if frozen:
                c.pause([first])
            time.sleep(20)
            c.resume()
            for other in logs:
                say("killing", other["name"], "twin alive:", twin.poll() is None)
                c.kill([other])
                time.sleep(4)
                start(other)
                time.sleep(10)
        finally:
            twin.kill()
            twin.wait()
        print(*[line[:260] for line in (folder / "out.log").read_text().splitlines()[-12:]], sep="\n")
        shutil.rmtree(folder / "data")
        say("the twin is gone")
        c.kill([rng.choice([node for node in c.nodes(role="log") if node["name"] != first["name"]])])
        time.sleep(8)
        start(*c.nodes(role="log", up=False))
    before = len(saved)
    resumed = until(lambda: len(saved) > before + 100, 120)
    done.set()
    [writer.join() for writer in writers]
    setup(resumed, "writes don't go on")
    ended = time.time()
    bugs = wrong()
    c.kill(servers := c.nodes(role="server"))
    time.sleep(1)
    c.wipe(servers)
    start(*servers)
    print(dict(counts), len(saved), "saved")
    verdict((bugs + wrong())[:10])
