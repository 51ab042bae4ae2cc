#!/usr/bin/env python3
"""large.py REGIONS SERVERS PARTITIONS DATASETS: starts a local cluster; creates, pushes, streams to, swaps and verifies datasets; prints idle costs.

LOG_NODES=N gives each region that many log nodes, one controller and three zones. FOLDER names the cluster's folder."""
import collections, json, os, pathlib, shutil, subprocess, sys, tempfile, time, uuid
from concurrent.futures import ThreadPoolExecutor

regions, servers, partitions, datasets = sys.argv[1:]
home = pathlib.Path(os.environ.get("FOLDER") or tempfile.mkdtemp())
home.mkdir(exist_ok=True)
names, rows = [f"d{i}" for i in range(int(datasets))], int(os.environ.get("ROWS", 100_000))


def tarn(*words):
    done = subprocess.run([os.environ.get("TARN", "build/tarn"), "--cluster", home / "cluster.toml", *words], text=True, capture_output=True, timeout=int(os.environ.get("LIMIT", 150)))
    if done.returncode:
        raise SystemExit(f"{words}: {(done.stdout + done.stderr)[-400:]}")
    return done.stdout


def timed(what, step, each=names):
    began = time.time()
    results = list(ThreadPoolExecutor(len(os.sched_getaffinity(0)) // 2).map(step, each))
    print(f"{what}: {time.time() - began:.0f} s", flush=True)
    return results


def idle(what):
    time.sleep(int(os.environ.get("SETTLE", 15)))
    roles = {f.read_text().strip(): f.name.split("-")[1] for f in home.glob("pids/*.pid")}
    stat = lambda: {pid: open(f"/proc/{pid}/stat").read().rsplit(")")[1].split() for pid in roles}
    before, _, after = stat(), time.sleep(8), stat()
    sums = collections.defaultdict(collections.Counter)
    for pid, role in roles.items():
        private = int(open(f"/proc/{pid}/status").read().split("RssAnon:")[1].split()[0])
        sums[role].update(n=1, cpu=sum(int(after[pid][i]) - int(before[pid][i]) for i in (11, 12)) / 800, threads=int(after[pid][17]), gb=private / 2**20)
    print(f"idle, {what}:", "; ".join(f"{s['n']} {role} {s['cpu']:.2f} cores {s['gb']:.1f} GB {s['threads']} thr" for role, s in sorted(sums.items())), flush=True)


def csv(value, count):
    (home / f"{value}.csv").write_text("k,v\n" + "".join(f"k{i},{value}{i}\n" for i in range(count)))
    return home / f"{value}.csv"


def write_cluster_file(log_nodes):
    nodes = [(region, role, i) for region in ("east", "central", "west")[:int(regions)]
             for role, count in (("log", log_nodes), ("controller", 1), ("server", int(servers))) for i in range(count)]
    (home / "cluster.toml").write_text(f'format = 1\nid = "{uuid.uuid4()}"\n' + "".join(
        f'[[nodes]]\nname = "{region}-{role}-{i + 1}"\nrole = "{role}"\nregion = "{region}"\nzone = "{region}-{i % 3}"\nhost = "127.0.0.1"\nlisten = "127.0.0.1"\n'
        f'port = {int(os.environ.get("PORT", 28000)) + 4 * n}\n' for n, (region, role, i) in enumerate(nodes)))


try:
    if "LOG_NODES" in os.environ:
        write_cluster_file(int(os.environ["LOG_NODES"]))
    first, streamed, second = csv("first", rows), csv("streamed", rows // 2), csv("second", rows)
    timed("up", lambda _: tarn("local", "up", "--regions", regions, "--servers", servers, "--port", os.environ.get("PORT", "28000")), [0])
    if "SHORT" not in os.environ:
        idle("empty")
    timed("create", lambda d: tarn("dataset", "create", d, "--key", "k", "--partitions", partitions, "--rewind", "1h"))
    timed("push", lambda d: tarn("push", d, first))
    timed("write", lambda d: tarn("write", d, streamed))
    timed("push and swap", lambda d: tarn("push", d, second))
    for answer in timed("get", lambda d: tarn("get", d, *(f"k{i}" for i in range(0, rows, rows // 100)))):
        assert all(f"{'streamed' if i < rows // 2 else 'second'}{i}" in answer for i in range(0, rows, rows // 100)), answer[:300]
    idle("streamed")
    print(tarn("status")[-int(os.environ.get("STATUS", 1)):])
finally:
    if "KEEP" in os.environ:
        print(home)
    else:
        for pid in {f.read_text().strip() for f in home.glob("pids/*.pid")}:
            subprocess.run(["kill", "-9", pid], capture_output=True)
        time.sleep(2)
        shutil.rmtree(home, ignore_errors=True)
