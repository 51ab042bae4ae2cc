"""Consumers of changes against a model and against gets, on datasets of several kinds at once, while nodes are killed, paused and wiped.

Each dataset's user writes, pushes, patches, rolls back, erases, grows, restores and changes the schema. Some consumers call all the time, and others take
a page now and then. Whenever one has caught up by its own lag, it must have exactly the rows. Lists and kept versions are compared too.
Usage: change_consumers.py SECONDS SEED KIND,... [FAULT,...]. A kind joins the words placed, ttl, order, quiet, label, short and small with +.
RUNNING names a local cluster that is up, and CLI_PORT that of a running Cli.java. FORGETS=1 has consumers lose tokens after applying their answers.
PLANT=1 has consumers drop rows. KEPT=1 reads and lists every kept version at each comparison."""
import collections, random, sys, threading, traceback
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *
import cli

SECONDS, SEED, KINDS = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split(",")
FAULTS = sys.argv[4].split(",") if len(sys.argv) > 4 else []
KEYS = [(f"m{m}", f"c{i:02}") for m in range(40) for i in range(10)]
PROSE = " ".join(f"feature_{n:x}={n % 97}" for n in random.Random(1).sample(range(1 << 24), 5_000))
counts, bugs, done = collections.Counter(), [], threading.Event()


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


class Consumer:
    def __init__(self, user, name, part):
        self.user, self.name, self.part, self.lock = user, name, part, threading.Lock()
        self.token, self.rows, self.story, self.version, self.newest = None, {}, [], 0, {}

    def call(self, wait=0, forgets=False):
        asked = time.time()
        answer = self.user.post("changes", part=self.part, wait_ms=wait, **({"from": self.token} if self.token else {}))
        if answer["reset"]:
            if self.name == "eager" and self.token:
                say(self.user.name, "reset from", self.version, "to", answer["version"], "in", self.user.step)
            self.token, self.rows = None, {}
        if answer["version"] < self.version:
            self.user.bug(f"{self.name} went from version {self.version} to {answer['version']}")
        if answer["version"] != self.version:
            self.newest.clear()
        for row in answer["rows"]:
            if row["value"] is None:
                self.rows.pop(row["id"], None)
            elif not (os.environ.get("PLANT") and random.random() < .01):
                key = tuple(row["key"])
                self.rows[row["id"]] = key, (shown := self.user.shown(key, row["value"]))
                if shown[0] and not self.user.kind & {"ttl", "order"} and not forgets:
                    if shown[0] < self.newest.get(key, 0):
                        self.user.bug(f"{self.name} saw {key} go from {self.newest[key]} back to {shown[0]}")
                    self.newest[key] = shown[0]
        if not forgets:
            self.token, self.version = answer["next"], answer["version"]
        else:
            self.newest.clear()
        if answer["rows"] or answer["reset"]:
            self.story.append((time.strftime("%T"), answer["version"], "reset" * answer["reset"], len(answer["rows"]), "lost" * forgets))
        counts["rows"] += len(answer["rows"])
        return 0 if answer["more"] else time.time() - answer["lag_ms"] / 1000 - (time.time() - asked)

    def drain(self, since):
        while self.call(100) < since:
            if time.time() > since + 150:
                return self.user.bug(f"{self.name} doesn't catch up: {self.story[-8:]}")
        return list(self.rows.values())


class User:
    def __init__(self, c, number, kind):
        self.c, self.kind, self.rng, self.name = c, set(kind.split("+")), random.Random(SEED * 100 + number), f"{NAME}-{number}-{kind.replace('+', '-')}"
        self.local, self.failed, self.step, self.numbers, self.schemas = threading.local(), False, "start", iter(range(1, 1 << 30)), 0
        self.create()
        self.eager = [Consumer(self, "eager", [0, 1])]
        self.groups = [(.5, self.eager), (.6, self.parts("often", 1)), (.25, self.parts("thirds", 3)), (.12, self.parts("rare", 1)), (.3, self.parts("anew", 1))]

    def parts(self, name, count):
        return [Consumer(self, name, [part, count]) for part in range(count)]

    def schema(self):
        fields = [{"name": name, "type": "string"} for name in "mc"] + [{"name": "at", "type": "long", "default": 0}] + [
            {"name": name, "type": ["null", kind], "default": None}
            for name, kind in ({"n": "long", "text": "string", "sum": "long"} | {f"x{i}": "long" for i in range(self.schemas)}).items()]
        return self.c.file(self.name + ".avsc", json.dumps({"type": "record", "name": "R", "fields": fields}))

    def create(self):
        self.stream, self.erased, self.versions, self.session, self.backup, self.partitions, self.last = [], set(), {0: ({}, 0, {}, "")}, "", None, 2, None
        options = {"placed": "--place-by m", "ttl": "--ttl 12s", "order": "--order-by at", "short": "--checkpoint 20s --purge-within 60s --retire-after 20s"}
        setup(self.command("dataset", "create", self.name, "--key", "m,c", "--partitions", 2, "--keep", 3, "--schema", self.schema(),
                           *" ".join(options.get(word, "") for word in self.kind).split()), "no dataset")

    def bug(self, message):
        say(self.name, "BUG", message[:1500])
        bugs.append(f"{self.name} {message[:200]}")
        self.failed = True

    def text(self, key, n):
        size = 40 if "small" in self.kind else (40, 3_000, 15_000, 15_000, 15_000, 60_000)[n % 6]
        return f"{key}{n}" + PROSE[:size - 200 * (size > 200)] + f"{n}{key}" * 8

    def shown(self, key, row):
        if row and row["n"] is not None and row["text"] != self.text(key, row["n"]):
            self.bug(f"{key} reads what it was never given: {row['n']} {row['text'][:40]}")
        return row and (row["n"], row["sum"])

    def post(self, verb, **body):
        links = self.local.__dict__.setdefault("links", [self.c.gateway(region) for region in self.c.urls])
        for _ in range(200):
            status, answer = random.choice(links).post(self.name, verb, body)
            counts[verb, status] += 1
            if status == 200 or (status == 404 and "version" in body):
                return answer if status == 200 else None
            if status not in (429, 503, 504, 599):
                break
            time.sleep(.5)
        raise RuntimeError(f"{verb}: {status} {answer}")

    def ask(self, verb, **body):
        if answer := self.post(verb, session=self.session, **body):
            self.session = answer["session"]
        return answer

    def command(self, *words):
        ran = cli.tarn(*words, "--json", timeout=400)
        if flag := ran.returncode and words[-1] != "--confirm" and re.search(r"--confirm=[\w@,-]+", ran.stdout):
            if flag[0] not in words:
                return self.command(*words, flag[0])
        if ran.returncode:
            say(self.name, "refused:", words[0], " ".join((ran.stdout or ran.stderr).split())[-260:])
        return None if ran.returncode else json.loads(ran.stdout)

    def rows(self, version):
        pushed, cut, cuts, label = self.versions[version]
        rows = dict(pushed)
        for at, (key, kind, n, its) in enumerate(self.stream):
            if at >= cuts.get(key, cut) and its in ("", label):
                old = rows.get(key) or (None, None)
                rows[key] = {"put": (n, None), "delete": None, "add": (old[0], (old[1] or 0) + 1)}[kind]
        return {key: row for key, row in rows.items() if row and key not in self.erased}

    def make(self, state, *words):
        """A command that fails may have made its version."""
        before = max(self.versions)
        if not (answer := self.command(*words)) and FAULTS:
            time.sleep(10)
        version = (answer or {}).get("version") or self.ask("get", keys=[KEYS[0]])["version"]
        if version > before:
            self.versions[version] = state

    def value(self, key, n):
        return {"n": n, "text": self.text(key, n), "sum": None, "at": n + self.rng.randrange(300)}

    def write(self):
        if "quiet" in self.kind:
            return
        writes, ids = [], bool(FAULTS) and "short" not in self.kind
        for key in self.rng.sample(KEYS, self.rng.choice([3, 40, 40])):
            kind, n = self.rng.choice(["put"] * 4 + ["delete", "add" if ids or not FAULTS else "put"]), next(self.numbers)
            label = self.rng.choice(["", "a", "b"]) if "label" in self.kind else ""
            writes.append({"key": key, **({"id": f"w{n}"} if ids else {}), **({"label": label} if label else {}), **{
                "put": {"value": self.value(key, n)}, "add": {"add": {"sum": 1}}, "delete": {"delete": True, **({"at": n} if "order" in self.kind else {})}}[kind]})
            self.stream.append((key, kind, n, label))
        self.ask("write", writes=writes)

    def load(self, rows, patch, label=""):
        if not isinstance(rows, tuple):
            rows = {key: None if patch and self.rng.random() < .3 else (next(self.numbers), None) for key in rows}
            rows = rows, [{"m": k[0], "c": k[1], **(self.value(k, r[0]) if r else {"at": next(self.numbers)}), **({"gone": not r} if patch else {})} for k, r in rows.items()]
        file = self.c.rows(self.name + ".jsonl", rows[1])
        cut, at = until(lambda: self.command("cut", self.name, "--valid-for", "25s"), 60)["cut"], len(self.stream)
        pushed, old_cut, cuts, old_label = self.versions[max(self.versions)]
        if patch:
            self.make((pushed | rows[0], old_cut, cuts | dict.fromkeys(rows[0], at), old_label), "push", self.name, file, "--as-of", cut, "--patch", "--delete-if", "gone")
        else:
            self.last = rows, label
            self.make((rows[0], at, {}, label), "push", self.name, file, "--as-of", cut, self.rng.choice(["--compress", "--no-compress"]), *(["--label", label] if label else []))

    def push(self):
        self.load(self.rng.sample(KEYS, 250), False, self.rng.choice("ab") if "label" in self.kind else "")

    def repeat(self):
        if self.last:
            self.load(self.last[0], False, self.last[1])

    def patch(self):
        self.load(self.rng.sample(KEYS, self.rng.choice([5, 120])), True)

    def kept(self):
        return until(lambda: self.command("versions", self.name), 60)["versions"]

    def rollback(self):
        if earlier := [v["version"] for v in self.kept() if v["version"] and not v["current"]]:
            self.make(self.versions[to := self.rng.choice(earlier + [max(earlier)] * 3)], "rollback", self.name, "--to", to)

    def erase(self):
        key = self.rng.choice(KEYS)
        if "placed" in self.kind and self.rng.random() < .7:
            self.erased |= {other for other in KEYS if other[0] == key[0]}
            self.ask("erase", prefixes=[key[:1]])
        else:
            self.erased.add(key)
            self.ask("erase", keys=[key])

    def grow(self):
        if self.partitions < 8 and self.command("dataset", "grow", self.name, "--partitions", 2 * self.partitions):
            self.partitions *= 2

    def restore(self):
        if self.backup:
            self.make((self.backup[1], len(self.stream), {}, self.backup[2]), "restore", self.name, self.backup[0], "--confirm")
            self.backup[0].unlink()
            self.backup = None
        elif self.command("export", self.name, file := self.c.scratch / f"{self.name}-{time.time()}.backup"):
            self.backup = file, self.rows(max(self.versions)), self.versions[max(self.versions)][3]

    def evolve(self):
        self.schemas += 1
        self.command("dataset", "schema", self.name, self.schema())

    def wait(self):
        time.sleep(self.rng.uniform(2, 12))

    def read(self, **named):
        answer = self.ask("get", keys=KEYS[:200], **named)
        rest = answer and self.ask("get", keys=KEYS[200:], **named)
        rows = rest and {key: self.shown(key, row) for key, row in zip(KEYS, answer["values"] + rest["values"]) if row}
        if rest and not self.kind & {"ttl", "order"} and answer["version"] == rest["version"]:
            if rows != (wanted := self.rows(answer["version"])):
                self.bug(f"a get {named} at {answer['version']} has {rows.items() - wanted.items()}, lacks {wanted.items() - rows.items()}")
            for member in self.rng.sample(KEYS, 3) if "placed" in self.kind else []:
                if listed := self.ask("list", prefix=member[:1], **named):
                    if {tuple(k): self.shown(tuple(k), row) for k, row in zip(listed["keys"], listed["values"])} != {k: r for k, r in wanted.items() if k[0] == member[0]}:
                        self.bug(f"a list of {member[0]} {named} differs")
        return rows

    def compare(self):
        chosen = [group for chance, group in self.groups if self.rng.random() < chance]
        before, since = self.read(), time.time() + .2 * ("ttl" in self.kind)
        copies = []
        for group in chosen:
            copies.append([])
            for consumer in group:
                with consumer.lock:
                    copies[-1] += consumer.drain(since) or []
        after = self.read() if "ttl" in self.kind else before
        for group, copy in zip(chosen, copies):
            has = dict(copy)
            wrong = {key: (has.get(key), after.get(key)) for key in KEYS if before.get(key) == after.get(key) != has.get(key)}
            counts["compared"] += 1
            if wrong or len(has) != len(copy):
                self.bug(f"{group[0].name} has {len(wrong)} wrong (its, true): {list(wrong.items())[:6]} erased {len(wrong.keys() & self.erased)} {group[0].story[-8:]}")
        if self.rng.random() < .2 and (kept := self.kept()):
            self.read(version=self.rng.choice(kept)["version"])
        for version in self.kept() if os.environ.get("KEPT") else []:
            counts["kept versions read"] += self.read(version=version["version"]) is not None

    def dawdle(self):
        for _, group in self.groups[1:]:
            for consumer in group:
                if consumer.name == "anew" and self.rng.random() < .4:
                    consumer.token = None
                    consumer.newest.clear()
                    consumer.call()
                elif self.rng.random() < .25:
                    consumer.call(forgets=bool(os.environ.get("FORGETS")) and self.rng.random() < .6)

    def follow(self):
        while not done.wait(.05) and not self.failed:
            with self.eager[0].lock:
                self.eager[0].call(300)

    def act(self):
        steps = "write write write push repeat patch patch patch rollback rollback erase erase grow restore wait wait wait".split()
        while not done.is_set() and not self.failed:
            self.step = "evolve" if self.rng.random() < .02 else self.rng.choice(os.environ.get("STEPS", "").split() or steps)
            getattr(self, self.step)()
            counts[self.step] += 1
            say(self.name, self.step, "version", max(self.versions))
            self.dawdle()
            if self.rng.random() < .6:
                self.compare()

    def guarded(self, work):
        try:
            work()
        except Exception:
            self.bug(traceback.format_exc()[-900:])


def harm(c):
    chance = random.Random(SEED)
    while FAULTS and not done.wait(chance.uniform(8, 20)):
        how, role = (fault := chance.choice(FAULTS)).split("-")
        nodes = c.nodes(up=True) if role == "all" else [chance.choice(c.nodes(role=role, up=True))]
        say(fault, nodes[0]["name"])
        counts[fault] += 1
        if how == "pause":
            c.pause(nodes)
            time.sleep(chance.uniform(.3, 6))
            c.resume()
            continue
        c.kill(nodes)
        time.sleep(1)
        if how == "wipe":
            c.wipe(nodes)
        c.run("local", "up", "--dir", c.dir, check=False)


with One() as c:
    os.environ["TARN_CLUSTER"] = c.env["TARN_CLUSTER"]
    users = [User(c, number, kind) for number, kind in enumerate(KINDS)]
    threads = [threading.Thread(target=user.guarded, args=[work], daemon=True) for user in users for work in (user.act, user.follow)]
    threads.append(threading.Thread(target=harm, args=[c], daemon=True))
    [thread.start() for thread in threads]
    until(lambda: all(user.failed for user in users), SECONDS)
    done.set()
    [thread.join() for thread in threads]
    for user in users:
        if not user.failed:
            if not user.command("verify", user.name):
                say(user.name, "verify failed")
            user.command("dataset", "delete", user.name, "--confirm")
    print(sorted((+counts).items(), key=str))
    verdict(bugs[:10])
