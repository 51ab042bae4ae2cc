"""A cluster of Tarn's own programs, one process a node, for t-record's scripts. Run them from a checkout's root."""
import http.client, json, os, pathlib, re, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request, uuid
TARN, REGIONS, T0 = pathlib.Path.cwd() / "tarn", ("east", "central", "west"), time.time()
CONTROL = os.environ.get("CONTROL") == "1"
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
def say(*w): print(f"{time.time() - T0:5.0f}s", *w, flush=True)
def setup(ok, why):
    if not ok: say("could not set up:", why); sys.exit(2)
def verdict(bugs): print("\n".join(bugs) or "ok"); sys.exit(1 if bugs else 0)
def until(check, seconds, step=.5):
    end = time.time() + seconds
    while not (found := check()) and time.time() < end: time.sleep(step)
    return found
class Site:
    def __init__(s, servers=1, controllers=1, logs=1, west=0):
        s.dir, s.nodes, s.procs, port = pathlib.Path(tempfile.mkdtemp(prefix="site-")), {}, {}, int(os.environ.get("BAR_PORT", 21000))
        for region in REGIONS:
            for role, count in ("log", logs), ("controller", controllers), ("server", west if region == "west" and west else servers), ("gateway", 1):
                for i in range(1, count + 1):
                    name = f"{region}-{role}-{i}"
                    s.nodes[name] = dict(name=name, role=role, region=region, host="127.0.0.1", port=port, dir=f"data/{name}"); port += 4
        s.file = s.write_file("cluster.toml"); (s.dir / "logs").mkdir()
    def write_file(s, name):
        (s.dir / name).write_text(f'format = 1\nid = "{uuid.uuid4()}"\n' + "".join("\n[[nodes]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in n.items()) for n in s.nodes.values()))
        return s.dir / name
    def __enter__(s):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2)); say(s.dir); s.start(s.nodes); return s
    def __exit__(s, *_):
        s.kill(list(s.procs)); shutil.rmtree(s.dir / "data" if os.environ.get("KEEP") else s.dir, ignore_errors=True)
    def env(s, file=None): return {**os.environ, "TARN_CROWDED": "1", "TARN_CLUSTER": str(file or s.file), "TARN_SERVER_MEMORY_BYTES": str(1500 << 20), "TARN_JAVA_OPTS": "-Xmx400m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"}
    def names(s, role=None, region=None): return [k for k, n in s.nodes.items() if role in (None, n["role"]) and region in (None, n["region"])]
    def start(s, names, file=None, **env):
        for n in list(names):
            with open(s.dir / "logs" / n, "a") as log:
                print("--- started", flush=True, file=log)
                s.procs[n] = subprocess.Popen([TARN, s.nodes[n]["role"], n], env={**s.env(file), **env}, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    def kill(s, names):
        dying = [s.procs.pop(n) for n in names if n in s.procs]
        [p.kill() for p in dying], [p.wait() for p in dying]
    def signal(s, names, number): [s.procs[n].send_signal(number) for n in names]
    def data(s, n): return s.dir / "data" / n
    def wipe(s, names): [shutil.rmtree(s.data(n), ignore_errors=True) for n in names]
    def page(s, n, path):
        try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{s.nodes[n]['port'] + 3}{path}", timeout=3).read().decode()
        except OSError: return None
    def ready(s, names=None, seconds=180): return until(lambda: all(s.page(n, "/ready") is not None for n in names or s.procs), seconds)
    def tarn(s, *words, file=None, show=True, must=False, timeout=120):
        try: done = subprocess.run([TARN, *map(str, words)], env=s.env(file), text=True, capture_output=True, timeout=timeout, start_new_session=True)
        except subprocess.TimeoutExpired: done = subprocess.CompletedProcess(words, 124, "", "no end")
        if show or must and done.returncode: say("tarn", " ".join(map(str, words)).replace(f"{s.dir}/", ""), "->", done.returncode, " ".join((done.stdout + done.stderr).split())[-900:])
        setup(not (must and done.returncode), "a command failed"); return done
    def put(s, name, text): (s.dir / name).write_text(text); return s.dir / name
    def rows(s, name, rows): return s.put(name, "".join(json.dumps(r) + "\n" for r in rows))
    def create(s, name, fields, *options):
        schema = dict(type="record", name="R", fields=[dict(name="id", type="string")] + [dict(name=n, type=["null", t], default=None) for n, t in fields.items()])
        s.tarn("dataset", "create", name, "--key", "id", "--schema", s.put(name + ".avsc", json.dumps(schema)), *options, must=True)
    def call(s, region, dataset, verb, **body):
        c = http.client.HTTPConnection("127.0.0.1", s.nodes[f"{region}-gateway-1"]["port"], timeout=40)
        try:
            c.request("POST", f"/v1/datasets/{dataset}/{verb}", json.dumps(body), {"Content-Type": "application/json"})
            r = c.getresponse(); return r.status, json.loads(r.read() or "{}")
        except (OSError, http.client.HTTPException) as e: return 599, dict(error=dict(code="DOWN", message=repr(e)))
        finally: c.close()
    def write(s, dataset, writes, region="east"):
        status, a = s.call(region, dataset, "write", writes=writes); setup(status == 200, f"no write: {a}"); return a
    def fresh(s, dataset, keys, region="east", seconds=60):
        """The values with every write that was saved before the call, or the last failure."""
        asked = time.time()
        while True:
            began = time.time(); status, a = s.call(region, dataset, "get", keys=list(keys))
            if status == 200 and began - a["lag_ms"] / 1000 > asked: return a["values"]
            if time.time() > asked + seconds: return f"no fresh answer: {status} {str(a)[-300:]}"
            time.sleep(.4)
    def grep(s, pattern): return [f"{p.name}: {l[:260]}" for p in sorted((s.dir / "logs").iterdir()) for l in p.read_text(errors="replace").splitlines() if re.search(pattern, l)]
    def snapshot_log(s):
        logs = s.names("log"); s.signal(logs, signal.SIGSTOP); time.sleep(.2)
        for n in logs: subprocess.run(["cp", "-a", "--sparse=always", s.data(n), s.dir / n], check=True)
        s.signal(logs, signal.SIGCONT)
    def roll_log_back(s):
        logs = s.names("log"); s.kill(logs); s.wipe(logs)
        for n in logs: (s.dir / n).rename(s.data(n))
        s.start(logs); time.sleep(15)
        setup(until(lambda: s.tarn("log", "override", show=False).returncode, 60), "the loss was not noticed")
        for _ in range(8):
            s.tarn("log", "override", "--confirm")
            if until(lambda: s.tarn("log", "override", show=False).returncode == 0, 15, 2): return time.sleep(5)
        setup(False, "the override did not help")
