"""One machine's part: machine.py FOLDER NUMBER OUT whole UNIX-TIME, or its steps: start | prepare | drill UNIX-TIME | look | profile NAME SECONDS | pack | stop."""
import collections
import datetime
import gzip
import http.client
import json
import os
import pathlib
import re
import resource
import signal
import ssl
import subprocess
import sys
import threading
import time

folder, number, out, action = pathlib.Path(sys.argv[1]), int(sys.argv[2]), pathlib.Path(sys.argv[3]), sys.argv[4]
home = folder.parent / "tarn"
layout = json.loads((folder / "machines.json").read_text())
me = layout["machines"][number]
cluster, plan, pushers = str(folder / "cluster.toml"), str(folder / "plan.toml"), f"-Dpushers={layout['pushers']}"
work = pathlib.Path(os.environ.get("TMPDIR", "/var/tmp")) / f"{folder.name}-{number}"
work.mkdir(parents=True, exist_ok=True)
out.mkdir(parents=True, exist_ok=True)
CONNECT_SECONDS, READ_BACK_SECONDS = 30, int(os.environ.get("READ_BACK_SECONDS", 120))
METRICS = re.compile(r"^(tarn_ready|tarn_server_(?:base_bytes_total|stream_bytes_total|replicas|replicas_serving|lag_ms|control_lag_ms"
                     r"|budget_in_bytes_per_second)|tarn_read_(?:keys|requests|shed)_total|jvm_gc_pause_seconds_sum|tarn_log_copies_behind"
                     r"|tarn_controller_(?:rebuilds|servers_up|partitions_unserved))(?:\{.*\})? (\S+)$", re.M)
BUCKETS = re.compile(r'^tarn_read_latency_seconds_bucket\{.*le="([^"]+)".*\} (\S+)$', re.M)
children = {}


def spawn(name, command, **env):
    child = subprocess.Popen(command, env=os.environ | env, stdin=subprocess.DEVNULL, stdout=open(work / f"{name}.log", "a"),
                             stderr=subprocess.STDOUT)
    (work / f"{name}.pid").write_text(f"{child.pid} {birth(child.pid)}")
    children[name] = child
    return child


def tarn(name, *words, opts="", **env):
    return spawn(name, [str(home / "tarn"), "--cluster", cluster, *words], TARN_JAVA_OPTS=opts, **env)


def birth(pid):
    return "".join(read(f"/proc/{pid}/stat").rpartition(")")[2].split()[19:20])


def pids():
    """Of those that still exist. The number of one that has ended may be another program's by now."""
    saved = {file.stem: file.read_text().split() for file in work.glob("*.pid")}
    return {name: int(words[0]) for name, words in saved.items() if words[1:] == [birth(words[0] if words else 0)]}


def start():
    subprocess.run(["chmod", "-R", "go-rwx", folder / "security"], check=True)
    spawn("sampler", [sys.executable, __file__, *sys.argv[1:4], "sample"])
    for node in me["nodes"]:
        if node["role"] == "server":
            tarn(node["name"], "server", node["name"], opts="-XX:ActiveProcessorCount=1 -XX:+UseSerialGC -Xmx320m",
                 TARN_NODES_HERE=str(len(me["nodes"])), TARN_SERVER_MEMORY_BYTES=str(900 << 20))
        else:
            tarn(node["name"], node["role"], node["name"])
    if me["kind"] == "server":
        tarn("echo", "bench", "echo", *[node["name"] for node in me["nodes"]],
             opts="-XX:ActiveProcessorCount=1 -Xms300m -Xmx300m -XX:MaxDirectMemorySize=1g -XX:+UseSerialGC")


def prepare():
    if me["kind"] == "generator":
        spawn("pusher", [os.environ["JAVA_HOME"] + "/bin/java", f"@{home}/lib/jvm/common.options", "-Xmx2g", pushers, "-cp",
                         f"{next(home.glob('lib/tarn-broker-*'))}:{home}/lib/*:{home}/lib/lab/*", "dev.tarn.verify.drill.SplitPush",
                         plan, cluster, me["region"], str(me["generator"])])
    if me["kind"] == "conductor":
        tarn("prepare", "bench", "drill", "prepare", plan, "--out", str(out), opts=pushers)


def drill():
    zero = int(sys.argv[5])
    (work / "zero").write_text(str(zero))
    when = ["--start", datetime.datetime.fromtimestamp(zero, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")]
    if me["kind"] == "generator":
        tarn("generator", "bench", "drill", "join", plan, "--index", str(me["generator"]), "--out", str(out), *when,
             opts="-Xms3g -Xmx5g -Dtarn.client.cacheBytes=0")
        tarn("floor", "--region", me["region"], "bench", "join", str(folder / "echo.toml"), "--echo", "--clients", "1",
             "--out", str(out / "echo.json"), *when, opts="-Xms1g -Xmx1g -XX:ActiveProcessorCount=2")
    elif me["kind"] == "conductor":
        tarn("conduct", "bench", "drill", "conduct", plan, "--out", str(out), *when, opts=pushers)
    else:
        spawn("faults", [sys.executable, __file__, *sys.argv[1:4], "faults"])


def whole():
    """All steps, timed by second 0 alone. The nodes stay until the generators have read everything back."""
    zero, plan = int(sys.argv[5]), layout["plan"]
    end = zero + sum(plan["seconds"].values())
    try:
        start()
        if me["kind"] in ("generator", "conductor"):
            while tarn("status", "dataset", "list").wait() != 0 and time.time() < zero:
                time.sleep(2)
            prepare()
        time.sleep(max(0, zero - plan["load"]["warmup_seconds"] - CONNECT_SECONDS - time.time()))
        drill()
        while time.time() < end + READ_BACK_SECONDS and (me["nodes"] or any(
                children[name].poll() is None for name in ("generator", "floor", "conduct") if name in children)):
            time.sleep(1)
        pack()
    finally:
        stop()


def faults():
    zero = int((work / "zero").read_text())
    for fault in json.loads((folder / "faults.json").read_text())["faults"]:
        if me["host"] in fault["hosts"]:
            time.sleep(max(0, zero + fault["second"] - time.time()))
            for pid in [pid for name, pid in pids().items() if any(node["name"] == name for node in me["nodes"])]:
                try:
                    os.kill(pid, dict(pause=signal.SIGSTOP, resume=signal.SIGCONT, kill=signal.SIGKILL)[fault["act"].lower()])
                except ProcessLookupError:
                    pass


def read(path):
    try:
        return pathlib.Path(path).read_text()
    except OSError:
        return ""


def ticks(path):
    fields = read(path).rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12]) if fields else 0


def sample():
    """Every 2 s: the machine's counters, and each node's metrics. Every 10 s: the threads' times too."""
    context = ssl.create_default_context(cafile=folder / "security/ca.pem")
    context.load_cert_chain(folder / "security/users/admin.pem")
    seen, waits = {}, {}

    def scrape(node, offset):
        link = None
        while True:
            time.sleep(2 - (time.time() + offset) % 2)
            try:
                link = link or http.client.HTTPSConnection(me["host"], node["port"] + 3, context=context, timeout=5)
                link.request("GET", "/metrics")
                text = link.getresponse().read().decode()
                sums = collections.Counter()
                for name, value in METRICS.findall(text):
                    sums[name] += float(value)
                seen[node["name"]] = {"t": round(time.time(), 1)} | {k: round(v, 2) for k, v in sums.items()}
                waits[node["name"]] = BUCKETS.findall(text)
            except (OSError, http.client.HTTPException):
                link = None

    for i, node in enumerate(me["nodes"]):
        threading.Thread(target=scrape, args=(node, 2 * i / len(me["nodes"])), daemon=True).start()
    with open(work / "samples.jsonl", "a", buffering=1) as file:
        while True:
            time.sleep(2 - time.time() % 2)
            now = round(time.time())
            row = dict(t=now, cpu=[int(x) for x in read("/proc/stat").split()[1:9]], nodes=dict(seen),
                       free=int(re.search(r"MemAvailable: *(\d+)", read("/proc/meminfo"))[1]) >> 10,
                       net={l.split(":")[0].strip(): [int(l.split(":")[1].split()[i]) for i in (0, 8)] for l in read("/proc/net/dev").splitlines()[2:]},
                       disk=[sum(int(l.split()[i]) for l in read("/proc/diskstats").splitlines() if re.search(r" [vs]d[a-z] ", l)) for i in (5, 9, 12)],
                       pressure={k: re.findall(r"total=(\d+)", read(f"/proc/pressure/{k}"))[:1] for k in ("cpu", "io")},
                       processes={name: ticks(f"/proc/{pid}/stat") for name, pid in pids().items()})
            if now % 10 == 0:
                row["threads"], row["buckets"] = collections.defaultdict(lambda: [0, 0]), collections.Counter()
                for name, pid in pids().items():
                    for task in pathlib.Path(f"/proc/{pid}/task").glob("*"):
                        key = ("node" if "-" in name else name) + ":" + re.sub(r"[-#]?\d+", "", read(task / "comm").strip())
                        for i, nanos in enumerate(read(task / "schedstat").split()[:2]):
                            row["threads"][key][i] += int(nanos) // 1_000_000
                for buckets in list(waits.values()):
                    for limit, count in buckets:
                        row["buckets"][limit] += int(float(count))
            file.write(json.dumps(row, separators=(",", ":")) + "\n")


def look():
    rows = [json.loads(line) for line in subprocess.check_output(["tail", "-n2", work / "samples.jsonl"], text=True).splitlines()]
    used = [b - a for a, b in zip(rows[0]["cpu"], rows[1]["cpu"])]
    ready = sum(node.get("tarn_ready", 0) for node in rows[1]["nodes"].values())
    print(f"{ready:.0f}/{len(me['nodes'])} busy {100 - 100 * (used[3] + used[4]) // sum(used)} free {rows[1]['free']}")


def profile():
    """profile NAME SECONDS records where the process NAME, or this machine's first node, spends its CPU."""
    name = me["nodes"][0]["name"] if sys.argv[5] == "node" else sys.argv[5]
    subprocess.run([os.environ["JAVA_HOME"] + "/bin/jcmd", str(pids()[name]), "JFR.start", "settings=none", "+jdk.CPUTimeSample#enabled=true",
                    "+jdk.CPUTimeSample#stackTrace=true", "+jdk.CPUTimeSample#throttle=10ms", f"duration={sys.argv[6]}s",
                    f"filename={out}/{name}-{round(time.time())}.jfr"], check=True)


def pack():
    """Samples become columns, which compress far better. Of each log the start and the end are kept."""
    rows = [json.loads(line) for line in read(work / "samples.jsonl").splitlines() if line.endswith("}")]
    series = collections.defaultdict(lambda: collections.defaultdict(list))
    for row in rows:
        for name, values in row.pop("nodes").items():
            if series[name]["t"][-1:] != [values["t"]]:
                count = len(series[name]["t"])
                for key, value in values.items():
                    series[name][key] += [0] * (count - len(series[name][key])) + [value if value < 1e4 or key == "t" else float(f"{value:.4g}")]
    logs = {file.stem: read(file) for file in work.glob("*.log")}
    room = 400_000 // len(logs)
    logs = {name: text if len(text) < room else text[:room // 2] + f"\n[{len(text)} in all]\n" + text[-room // 2:] for name, text in logs.items()}
    with gzip.open(out / "machine.json.gz", "wt") as file:
        json.dump(dict(me=me, seconds=layout["plan"]["seconds"], zero=read(work / "zero"), rows=rows, series=series, logs=logs), file)


def stop():
    for pid in pids().values():
        try:
            os.kill(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass


_, most = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
globals()[action]()
