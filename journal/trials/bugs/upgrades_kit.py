"""A small local cluster for the upgrade's reproductions, driven through the command line and HTTP.

Run a script from a checkout's root. BAR_PORT sets the first port, CONTROL=1 leaves the trigger out, and
TARN_PREVIOUS_RELEASE names the build folder of release 0.4.0. Exit: 1 shows the bug, 0 doesn't, 2 couldn't set up.
"""
import http.client, json, os, pathlib, re, shutil, signal, subprocess, sys, tempfile, time, traceback, uuid

TARN = pathlib.Path.cwd() / "build" / "tarn"
CONTROL = os.environ.get("CONTROL") == "1"
REGIONS = ("east", "central", "west")
START = time.time()


class Setup(Exception):
    pass


def say(*words):
    print(f"[{time.time() - START:5.1f}]", *words, flush=True)


def previous():
    folder = os.environ["TARN_PREVIOUS_RELEASE"]
    if not folder:
        raise Setup("set TARN_PREVIOUS_RELEASE to the build folder of release 0.4.0")
    return pathlib.Path(folder) / "tarn"


def until(check, seconds, what=None):
    end = time.time() + seconds
    while not (found := check()) and time.time() < end:
        time.sleep(0.5)
    if what and not found:
        raise Setup(f"no {what} after {seconds} s")
    return found


def schema(fields, key="string"):
    """A row with the key `id`. A field is a type, which is made nullable, or a whole field."""
    return {"type": "record", "name": "R", "fields": [{"name": "id", "type": key}] + [
        {"name": n, **t["field"]} if isinstance(t, dict) and "field" in t
        else {"name": n, "type": ["null", t], "default": None} for n, t in fields.items()]}


class Site:
    def __init__(self, servers=1, gateways=("east",), tarn=TARN):
        self.tarn, self.paused, self.nodes = tarn, set(), {}
        self.port = int(os.environ.get("BAR_PORT", 21000))
        self.scratch = pathlib.Path(tempfile.mkdtemp(prefix="upgrade-"))
        self.dir = self.scratch / "cluster"
        self.dir.mkdir()
        self.file, self.id, self.head = self.dir / "cluster.toml", str(uuid.uuid4()), ""
        self.env = {"TARN_JAVA_OPTS": "-Xmx400m -XX:ActiveProcessorCount=4", "TARN_CROWDED": "1", **os.environ, "TARN_CLUSTER": str(self.file)}
        for region in REGIONS:
            self.add_region(region, servers, region in gateways)
        self.write_file()

    def add_region(self, region, servers=1, gateway=False):
        for role, count in (("log", 1), ("controller", 1), ("server", servers), ("gateway", int(gateway))):
            for i in range(1, count + 1):
                self.add(region, role, i)

    def add(self, region, role, i):
        name = f"{region}-{role}-{i}"
        self.nodes[name] = dict(name=name, role=role, region=region, zone=f"{region}-{i}", host="127.0.0.1", port=self.port)
        self.port += 4
        return name

    def write_file(self, path=None, nodes=None):
        (path or self.file).write_text(f'format = 1\nid = "{self.id}"\n{self.head}' + "".join(
            "\n[[nodes]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in node.items())
            for node in (nodes or self.nodes.values())))

    def names(self, role=None, region=None):
        return [n for n, v in self.nodes.items() if role in (None, v["role"]) and region in (None, v["region"])]

    def run(self, *words, check=True, tarn=None, timeout=400, stdin=None, env=None):
        done = subprocess.run([tarn or self.tarn, *map(str, words)], env={**self.env, **(env or {})}, text=True,
                              capture_output=True, timeout=timeout, input=stdin)
        if check and done.returncode:
            raise Setup(f"tarn {' '.join(map(str, words))[:100]} failed: {(done.stderr + done.stdout)[-600:]}")
        return done

    def show(self, *words, **options):
        done = self.run(*words, check=False, **options)
        said = " ".join(map(str, words)).replace(f"{self.scratch}/", "")
        text = (done.stdout + done.stderr).replace(f"{self.scratch}/", "").strip()
        say(f"tarn {said} -> exit {done.returncode}: {text[:1500]}")
        return done

    def json(self, *words, **options):
        return json.loads(self.run(*words, "--json", **options).stdout)

    def up(self):
        self.run("local", "up", "--dir", self.dir)

    def start(self, *names, **options):
        return self.run("local", "start", "--dir", self.dir, *names, check=False, **options)

    def pid(self, name):
        try:
            pid = int((self.dir / "pids" / f"{name}.pid").read_text().split()[0])
            mine = str(self.dir).encode() in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes()
            return pid if mine else None
        except (OSError, ValueError, IndexError):
            return None

    def send(self, names, number):
        for name in names:
            if pid := self.pid(name):
                os.kill(pid, number)

    def kill(self, *names, number=signal.SIGKILL):
        self.send(names, number)
        until(lambda: not any(map(self.pid, names)), 60, "end of " + " ".join(names))

    def stop(self, *names):
        self.kill(*names, number=signal.SIGTERM)

    def pause(self, *names):
        self.send(names, signal.SIGSTOP)

    def resume(self, *names):
        self.send(names, signal.SIGCONT)

    def data(self, name):
        return self.dir / "data" / name

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.data(name), ignore_errors=True)

    def ready(self, name):
        return self.http(self.nodes[name]["port"] + 3, "GET", "/ready", timeout=2)[0] == 200

    def http(self, port, method, path, body=None, timeout=40):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), {"Content-Type": "application/json"})
            reply = connection.getresponse()
            text = reply.read().decode()
            return reply.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as error:
            return 599, {"error": {"message": repr(error)}}
        finally:
            connection.close()

    def post(self, dataset, verb, body, region="east", **options):
        return self.http(self.nodes[f"{region}-gateway-1"]["port"], "POST", f"/v1/datasets/{dataset}/{verb}", body, **options)

    def write(self, dataset, *writes, region="east"):
        status, reply = self.post(dataset, "write", {"writes": list(writes), "session": ""}, region)
        if status != 200:
            raise Setup(f"a write failed: {status} {reply}")
        return reply["session"]

    def get(self, dataset, *keys, region="east"):
        status, reply = self.post(dataset, "get", {"keys": list(keys)}, region)
        return reply["values"] if status == 200 else reply

    def put_file(self, name, text):
        path = self.scratch / name
        path.write_text(text)
        return path

    def rows(self, name, rows):
        return self.put_file(name, "".join(json.dumps(row) + "\n" for row in rows))

    def create(self, name, row, *options, key="id"):
        self.run("dataset", "create", name, "--key", key, "--schema", self.put_file(name + ".avsc", json.dumps(row)), *options)

    def export(self, name, **options):
        path = self.scratch / f"{name}-{uuid.uuid4().hex[:6]}.jsonl"
        self.run("export", name, path, **options)
        return [json.loads(line) for line in path.read_text().split("\n") if line]

    def log_lines(self, text):
        return [f"{p.stem}: {line[:300]}" for p in sorted((self.dir / "logs").glob("*.log"))
                for line in p.read_text(errors="replace").splitlines() if text in line]

    def close(self):
        self.send([p.stem for p in (self.dir / "pids").glob("*.pid")], signal.SIGKILL)
        time.sleep(1)
        if os.environ.get("KEEP") != "1":
            shutil.rmtree(self.scratch, ignore_errors=True)


def main(test, **options):
    """The test gets a running site, and returns what it saw of the bug, if anything."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    site, code = None, 2
    try:
        if options.pop("old", False):
            options["tarn"] = previous()
        prepare = options.pop("prepare", lambda site: None)
        site = Site(**options)
        prepare(site)
        site.up()
        seen = test(site)
        code = 1 if seen else 0
        say(seen or "ok")
    except Setup as error:
        say("couldn't set up:", error)
    except Exception:
        traceback.print_exc()
    finally:
        if site:
            site.close()
    sys.exit(code)


def upgrade(c, rolling=True):
    """One node at a time, in the order of upgrades.md, or all at once. Returns when the cluster is in format 5."""
    if not rolling:
        c.run("local", "down", "--dir", c.dir)
    c.tarn = TARN
    if not rolling:
        c.up()
    for role in ("log", "controller", "server", "gateway") if rolling else ():
        for name in c.names(role):
            c.stop(name)
            c.start(name)
            until(lambda: c.ready(name), 120, f"ready {name}")
    until(lambda: re.search(r"^tarn_controller_format\S* 5", str(c.http(c.nodes["east-controller-1"]["port"] + 3, "GET", "/metrics")[1]), re.M), 120, "format 5")
    say("upgraded")


def ago(minutes):
    return time.strftime("%FT%TZ", time.gmtime(time.time() - 60 * minutes))


def make(c, name, *options):
    c.create(name, schema({"n": "long"}), "--partitions", 1, *options)


def push(c, name, n, *options, keys=5):
    c.run("push", name, c.rows(f"{uuid.uuid4().hex}.jsonl", [{"id": f"k{i}", "n": n} for i in range(keys)]), *options)


def fresh(c, name, region="east"):
    """The n of k0, with all that was saved before the call."""
    asked = time.time()

    def read():
        began = time.time()
        status, answer = c.post(name, "get", {"keys": ["k0"]}, region)
        return status == 200 and began - answer["lag_ms"] / 1000 > asked and answer

    row = until(read, 60, "fresh read")["values"][0]
    return row and row["n"]


def patched_backup(c):
    """Makes the dataset d, whose k0 is 6 and has the event LATE, and backs it up."""
    make(c, "d")
    push(c, "d", 5, "--as-of", ago(50))
    push(c, "d", 6, "--patch", "--as-of", ago(15), keys=1)
    c.run("export", "d", c.scratch / "d.backup")
    return c.scratch / "d.backup"


LATE = {"key": "k0", "add": {"n": 1}, "at": ago(30)}
