"""Lists, kept versions and compressed puts against a model, on three regions, while nodes are killed, paused and wiped.

One user pushes, patches, rolls back, writes, erases, grows, backs up and restores. After each step it reads every kept version in its session, by list
and by get, and compares all with the model. Other threads read wide and at random, and check that each value is one that its key was given.
Usage: lists_and_spans.py SECONDS SEED [FAULT,...]. RUNNING names a local cluster that is up, PROGRAM its `tarn`. PLANT=1 drops writes from the model.
OPTIONS go to `dataset create`, and STEPS names the steps to draw from. NO_IDS=1 sends no write ids and no additions, so that a short run gets trims.
UPGRADE=1 takes a cluster of TARN_PREVIOUS_RELEASE, upgrades it node by node before the faults, uses both releases' commands, and then scatters the dataset."""
import collections, random, sys, threading
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

SECONDS, SEED = int(sys.argv[1]), int(sys.argv[2])
FAULTS = sys.argv[3].split(",") if len(sys.argv) > 3 else []
base.TARN = pathlib.Path(os.environ.get("PROGRAM", TARN))
UPGRADE, PARTITIONS = os.environ.get("UPGRADE"), int(os.environ.get("PARTITIONS", 2))
NO_IDS = os.environ.get("NO_IDS")
MEMBERS = ["m0", "m1", "m1,", "m\\", "é", "m10"]
ITEMS = [f"c{i:02}" for i in range(30)] + ["a,b", "\\"]
KEYS = [(m, i) for m in MEMBERS for i in ITEMS]
PROSE = " ".join(f"feature_{n:x}={n % 97}" for n in random.Random(1).sample(range(1 << 24), 30_000))
rng, counts, bugs, given, done = random.Random(SEED), collections.Counter(), [], set(), threading.Event()


def text(key, n):
    size = 400_000 if n % 101 == 0 else (40, 3_000, 15_000, 15_000, 15_000, 60_000)[n % 6]
    return f"{key}{n}" + PROSE[:size // 2] + f"{n}{key}" * (size // 40)


def bug(message):
    print(time.strftime("%T"), "BUG", message[:600], flush=True)
    bugs.append(message[:200])


def shown(key, row):
    """A row as the model has it. Its text must be that of its key and number."""
    if row and row["n"] is not None and (row["text"] != text(key, row["n"]) or (key, row["n"]) not in given):
        bug(f"{key} reads what it was never given: {row['n']} {row['text'][:40]}")
    return row and (row["n"], row["sum"])


class Model:
    def __init__(self):
        self.stream, self.erased, self.versions, self.numbers = [], set(), {0: ({}, 0, {})}, iter(range(1, 1 << 30))

    def fresh(self, key):
        given.add((key, n := next(self.numbers)))
        return n

    def rows(self, version):
        pushed, cut, cuts = self.versions[version]
        rows = dict(pushed)
        for at, (key, kind, n) in enumerate(self.stream):
            if at >= cuts.get(key, cut):
                old = rows.get(key) or (None, None)
                rows[key] = {"put": (n, None), "delete": None, "add": (old[0], (old[1] or 0) + 1)}[kind]
        return {key: row for key, row in rows.items() if row and key not in self.erased}


class User:
    def __init__(self, c):
        self.c, self.model, self.session, self.backup, self.partitions = c, Model(), "", None, PARTITIONS

    def ask(self, verb, **body):
        for _ in range(200):
            status, answer = self.c.call(verb, rng.choice(list(self.c.urls)), session=self.session, **body)
            counts[verb, status] += 1
            if status == 200:
                self.session = answer["session"]
                return answer
            if status == 404 or (UPGRADE and status == 400 and (verb == "list" or "version" in body)):
                return None
            setup(status in (429, 503, 504, 599), f"{verb}: {answer}")
            time.sleep(.5)
        setup(False, f"{verb}: {answer}")

    def command(self, *words):
        program = OLD if UPGRADE and rng.random() < .5 else base.TARN
        words = [word for word in words if program != OLD or word != "--no-compress"]
        ran = subprocess.run([program, *map(str, words), "--json"], env=self.c.env, text=True, capture_output=True, timeout=400)
        if flag := ran.returncode and re.search(r"--confirm=key-count@\d+", ran.stdout):
            return self.command(*words, flag[0])
        if ran.returncode:
            print("refused:", words[0], ran.stdout[-300:], flush=True)
        return None if ran.returncode else json.loads(ran.stdout)

    def make(self, state, *words):
        """A command that fails may have made its version."""
        before = max(self.model.versions)
        if not (answer := self.command(*words)):
            time.sleep(10)
        version = (answer or {}).get("version") or self.listed()["version"]
        if version > before:
            self.model.versions[version] = state

    def listed(self):
        return until(lambda: self.command("versions", NAME), 60) | {"version": self.ask("get", keys=[KEYS[0]])["version"]}

    def write(self):
        for _ in range(4):
            writes = []
            for key in rng.sample(KEYS, 40):
                kind, n = rng.choice(["put"] * 6 + ["delete", "delete" if NO_IDS else "add"]), self.model.fresh(key)
                writes.append({"key": key, **({} if NO_IDS else {"id": f"w{n}"}), **{"put": {"value": {"n": n, "text": text(key, n), "sum": None}},
                                                             "delete": {"delete": True}, "add": {"add": {"sum": 1}}}[kind]})
                if not (os.environ.get("PLANT") and n % 50 == 0):
                    self.model.stream.append((key, kind, n))
            self.ask("write", writes=writes)

    def load(self, keys, patch):
        rows = {key: None if patch and rng.random() < .3 else (self.model.fresh(key), None) for key in keys}
        file = self.c.rows("rows.jsonl", [{"m": k[0], "c": k[1], **({"n": r[0], "text": text(k, r[0]), "sum": None} if r else {}),
                                           **({"gone": not r} if patch else {})} for k, r in rows.items()])
        cut, at = until(lambda: self.command("cut", NAME, "--valid-for", "60s"), 60)["cut"], len(self.model.stream)
        self.write()
        pushed, old_cut, cuts = self.model.versions[max(self.model.versions)]
        if patch:
            self.make((pushed | rows, old_cut, cuts | dict.fromkeys(rows, at)), "push", NAME, file, "--as-of", cut, "--patch", "--delete-if", "gone")
        else:
            self.make((rows, at, {}), "push", NAME, file, "--as-of", cut, rng.choice(["--compress", "--no-compress"]))

    def push(self):
        self.load(rng.sample(KEYS, 150), False)

    def patch(self):
        self.load(rng.sample(KEYS, 25), True)

    def rollback(self):
        if earlier := [v["version"] for v in self.listed()["versions"] if v["version"] and not v["current"]]:
            self.make(self.model.versions[to := rng.choice(earlier)], "rollback", NAME, "--to", to)

    def erase(self):
        self.model.erased.add(key := rng.choice(KEYS))
        self.ask("erase", keys=[key])

    def grow(self):
        if self.partitions < 4 * PARTITIONS and self.command("dataset", "grow", NAME, "--partitions", 2 * self.partitions):
            self.partitions *= 2

    def restore(self):
        if self.backup:
            self.make((self.backup[1], len(self.model.stream), {}), "restore", NAME, self.backup[0], "--confirm")
            self.backup = None
        elif self.command("export", NAME, file := self.c.scratch / f"{len(self.model.stream)}-{time.time()}.backup"):
            self.backup = file, self.model.rows(max(self.model.versions))

    def compare(self):
        for version in [None] + [v["version"] for v in self.listed()["versions"]]:
            named = {} if version is None else {"version": version}
            for member in MEMBERS:
                keys = sorted((member, item) for item in ITEMS)
                for verb, body in ("get", {"keys": keys}), ("list", {"prefix": [member]}), ("list", {"prefix": [member], "order_by": "-n", "limit": 5}):
                    if not (answer := self.ask(verb, **body, **named)):
                        continue
                    rows = self.model.rows(answer["version"])
                    wanted = [(key, rows[key]) for key in keys if key in rows]
                    if "limit" in body:
                        wanted = sorted(wanted, key=lambda row: -(row[1][0] or 0))[:5]
                    got = [(tuple(key), shown(tuple(key), row)) for key, row in zip(answer.get("keys", keys), answer["values"]) if row]
                    if got != wanted or version not in (None, answer["version"]):
                        bug(f"{verb} {list(body)} of {member} at {version}/{answer['version']}: has {set(got) - set(wanted)}, lacks {set(wanted) - set(got)}")


def read_wide(c, region):
    gateway = c.gateway(region)
    while not done.wait(.1):
        keys = random.sample(KEYS, random.choice([1, 1, 8, 100]))
        status, answer = gateway.post(NAME, "get", {"keys": keys, "timeout_ms": random.choice([30, 5000])})
        counts["wide", status] += 1
        if status == 500:
            bug(f"a read failed: {answer}")
        for key, row in zip(keys, answer.get("values", [])):
            shown(key, row)


def harm(c):
    chance = random.Random(SEED)
    if UPGRADE and not done.wait(45):
        for role in "log", "controller", "server", "gateway":
            for node in c.nodes(role=role):
                c.kill([node])
                time.sleep(1)
                if role == "server" and chance.random() < .3:
                    c.wipe([node])
                c.run("local", "start", "--dir", c.dir, node["name"], check=False)
                print(time.strftime("%T"), "upgraded", node["name"], flush=True)
        until(lambda: c.show("dataset", "scatter", NAME, program=base.TARN), 60)
    while FAULTS and not done.wait(chance.uniform(3, 10)):
        fault = chance.choice(FAULTS)
        how, role = fault.split("-")
        nodes = c.nodes(role=role, up=True)
        nodes = [node for node in nodes if node["region"] == nodes[0]["region"]] if how == "wipeall" else [chance.choice(nodes)]
        print(time.strftime("%T"), fault, nodes[0]["name"], flush=True)
        counts[fault] += 1
        if how == "pause":
            c.pause(nodes)
            time.sleep(chance.uniform(.3, 4))
            c.resume()
            continue
        c.kill(nodes)
        time.sleep(1)
        if how.startswith("wipe"):
            c.wipe(nodes)
        c.run("local", "up", "--dir", c.dir, check=False)


with Three() as c:
    fields = [{"name": name, "type": "string"} for name in "mc"] + [
        {"name": name, "type": ["null", kind], "default": None} for name, kind in {"n": "long", "text": "string", "sum": "long"}.items()]
    c.run("dataset", "create", NAME, "--key", "m,c", "--place-by", "m", "--partitions", PARTITIONS, "--keep", 3, *os.environ.get("OPTIONS", "").split(),
          "--schema", c.file("row.avsc", json.dumps({"type": "record", "name": "R", "fields": fields})))
    user, end = User(c), time.time() + SECONDS
    threads = [threading.Thread(target=harm, args=[c], daemon=True)] + [threading.Thread(target=read_wide, args=[c, r], daemon=True) for r in c.urls]
    for thread in threads:
        thread.start()
    while time.time() < end and not bugs:
        step = rng.choice(os.environ.get("STEPS", "write write push push patch patch rollback erase grow restore restore").split())
        getattr(user, step)()
        user.compare()
        counts[step] += 1
        print(time.strftime("%T"), step, "version", max(user.model.versions), flush=True)
    done.set()
    for thread in threads:
        thread.join()
    if not c.show("verify", NAME, program=base.TARN):
        print("verify failed")
    print(dict(counts))
    verdict(bugs[:10])
