#!/usr/bin/env python3
"""Drains and rebuilds a region, drains a server and pushes, on servers whose core is full. Run it from a checkout's root, on three cores or more.

East's four servers have the shipped flags and ranked threads, and share the last core, so each has a quarter of one. The other nodes and the load get the rest.
WRITES and READS are the rates, after WARM_S seconds of light load for the compiler. HOG=1 adds a process that spins on the servers' core. ONLY=push leaves out the drains and the rebuild, and ONLY=drain the push."""
import collections, glob, json, os, pathlib, re, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request

option = lambda name, default: type(default)(os.environ.get(name, default))
ROWS, WRITES, READS, PATIENCE_S, PORT, ONLY = (option(*it) for it in dict(ROWS=40_000, WRITES=3000, READS=50, PATIENCE_S=90, BAR_PORT=26000, ONLY="").items())
WARM_S = option("WARM_S", 40)
HOME = pathlib.Path("build" if os.path.exists("pom.xml") else ".").resolve()
*OTHERS, FULL = map(str, sorted(os.sched_getaffinity(0)))
os.sched_setaffinity(0, map(int, OTHERS))
folder = pathlib.Path(tempfile.mkdtemp(prefix="full-cores-"))
ENV = {**os.environ, "TARN_CLUSTER": str(folder / "cluster.toml")}
LEAN = {**ENV, "TARN_CROWDED": "1", "TARN_JAVA_OPTS": "-Xmx400m"}
nodes, running, seconds, lags = {}, {}, [], []
for region in ("east", "central", "west"):
    for role, count in (("log", 1), ("controller", 1), ("server", 4 if region == "east" else 1)):
        for name in (f"{region}-{role}-{i + 1}" for i in range(count)):
            nodes[name] = dict(name=name, role=role, region=region, host="127.0.0.1", port=PORT + 4 * len(nodes))
(folder / "cluster.toml").write_text('format = 1\nid = "full"\n' + "".join("\n[[nodes]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in n.items()) for n in nodes.values()))
EAST = [name for name in nodes if name.startswith("east-server")]


def start(name):
    log = open(folder / f"{name}.log", "a")
    ranked = name in EAST
    running[name] = subprocess.Popen(["taskset", "-c", FULL] * ranked + [HOME / "tarn", nodes[name]["role"], name], stdout=log, stderr=log,
                                     env={**ENV, "TARN_JAVA_OPTS": "-Xmx512m"} if ranked else LEAN)


def tarn(*words, check=True):
    done = subprocess.run([HOME / "tarn", *map(str, words)], env=LEAN, text=True, capture_output=True)
    assert done.returncode == 0 or not check, done.stderr
    return done


def page(name, path):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{nodes[name]['port'] + 3}{path}", timeout=3).read().decode()
    except OSError:
        return None


def gauge(name, which):
    found = re.search(rf"^tarn_server_{which}(?:{{.*}})? (\S+)$", page(name, "/metrics") or "", re.M)
    return float(found[1]) if found else -1


def until(check, patience):
    began = time.time()
    while not check():
        if time.time() - began > patience:
            return None
        time.sleep(1)
    return round(time.time() - began)


def cpu():
    """Ticks of east's servers, by kind of thread."""
    ticks = collections.Counter()
    for stat in (s for name in EAST for s in glob.glob(f"/proc/{running[name].pid}/task/*/stat")):
        try:
            name, rest = open(stat).read().split("(", 1)[1].rsplit(")", 1)
            ticks[re.sub(r"tarn-|[-#\d]+$", "", name)] += sum(map(int, rest.split()[11:13]))
        except OSError:
            pass
    return ticks


def watch():
    while True:
        lags.append(max(gauge(name, "lag_ms") for name in EAST))
        time.sleep(1)


def phase(name, *ends):
    """Each end is a name and a check."""
    first, first_lag, before, began, took = len(seconds), len(lags), cpu(), time.time(), {}
    while len(took) < len(ends) and time.time() - began < PATIENCE_S:
        time.sleep(1)
        took |= {what: round(time.time() - began) for what, ended in ends if what not in took and ended()}
    own, used, span = seconds[first:], cpu() - before, time.time() - began
    micros = sorted(m for s in own for m in s["micros"]) or [0]
    print(f"{name}: core {used.total() / span:.0f}%:", ", ".join(f"{k} {v / span:.1f}" for k, v in used.most_common(9)), flush=True)
    return (f"{name}: " + "".join(f"{what} {took.get(what, f'>{PATIENCE_S}')} s, " for what, _ in ends)
            + f"lag of replicas {max(lags[first_lag:], default=0) / 1000:.1f} s, of reads {max(s['lag'] for s in own) / 1000:.1f} s, p99 {micros[len(micros) * 99 // 100] / 1000:.1f} ms, "
            + ", ".join(f"{k} {sum(s[k] for s in own)}" for k in ("failed", "wrong", "unsaved")))


def push():
    return subprocess.Popen([HOME / "tarn", "push", "d", write_rows(), "--as-of", tarn("cut", "d").stdout.strip()], env=LEAN, stdout=open(folder / "push.log", "a"), stderr=subprocess.STDOUT)


def write_rows():
    with open(folder / "rows.jsonl", "w") as out:
        out.writelines(json.dumps(dict(id=i, n=0, recent=[], pad=f"{i}:{os.urandom(500).hex()}")) + "\n" for i in range(ROWS))
    return folder / "rows.jsonl"


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    for name in nodes:
        start(name)
    assert until(lambda: all(page(name, "/ready") is not None for name in nodes), 150) is not None, "no start"
    (folder / "row.avsc").write_text(json.dumps(dict(type="record", name="R", fields=[
        dict(name="id", type="long"), dict(name="n", type="long", default=0), dict(name="recent", type=dict(type="array", items="long"), default=[]), dict(name="pad", type="string", default="")])))
    tarn("dataset", "create", "d", "--key", "id", "--schema", folder / "row.avsc", "--partitions", 8)
    for _ in range(2):
        assert push().wait() == 0, (folder / "push.log").read_text()
    java = pathlib.Path(os.environ["JAVA_HOME"]) / "bin/java"
    running["load"] = load = subprocess.Popen([java, "-Xmx500m", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED", "-cp", f"{HOME}/lib/*", pathlib.Path(__file__).with_name("Load.java"),
                                               *map(str, (folder / "cluster.toml", ROWS, WRITES, READS, WARM_S))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(folder / "load.log", "w"), text=True)
    threading.Thread(target=lambda: [seconds.append(json.loads(line)) for line in load.stdout if line.startswith("{")], daemon=True).start()
    threading.Thread(target=watch, daemon=True).start()
    assert until(lambda: len(seconds) > WARM_S + 5, WARM_S + 60) is not None, (folder / "load.log").read_text()
    if option("HOG", ""):
        running["hog"] = subprocess.Popen(["taskset", "-c", FULL, "sh", "-c", "while :; do :; done"])
    quiet_until = time.time() + 10
    results = [phase("steady", ("ran", lambda: time.time() > quiet_until))]
    if ONLY != "drain":
        running["push"] = pushing = push()
        results.append(phase("push", ("served", lambda: pushing.poll() == 0)))
    if ONLY != "push":
        tarn("region", "drain", "west")
        tarn("server", "drain", EAST[-1])
        running["west-server-1"].kill()
        running["west-server-1"].wait()
        shutil.rmtree(folder / "data/west-server-1")
        start("west-server-1")
        results.append(phase("drain", ("west whole", lambda: page("west-server-1", "/ready") is not None and gauge("west-server-1", "replicas_serving") == 8),
                             ("server empty", lambda: gauge(EAST[-1], "replicas") == 0)))
    if option("VERBOSE", ""):
        print(*(round(lag / 1000) for lag in lags))
    print(*results, sep="\n")
finally:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    for process in running.values():
        process.kill()
        process.wait()
    if not option("KEEP", ""):
        shutil.rmtree(folder)
