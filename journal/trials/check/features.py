#!/usr/bin/env python3
"""Records clients of release 0.4.0's features while nodes fail. judge.py then checks the record.

Run it from a folder that holds ./tarn:  features.py PROFILE --seed N --minutes M [--loss]
The cluster, the profiles and the faults are those of `run`. It uses only HTTP, the command line and a stock Kafka.
Each key has one writer, which sends a write with its id until it is saved. So a key's order of writes is known without the log."""
import argparse, contextlib, http.client, importlib.machinery, itertools, json, os, pathlib, random, signal, subprocess, sys, tempfile, threading, time, traceback, types

HERE = pathlib.Path(__file__).resolve().parent
rig = types.ModuleType("rig")
rig.__file__ = str(HERE / "run")
importlib.machinery.SourceFileLoader("rig", rig.__file__).exec_module(rig)
REGIONS, now = rig.REGIONS, time.monotonic
KEYS, WRITERS = 1200, 6
WRITTEN, FED, GROUP = ["patched", "left", "right", "restored"], ["ingested", "filed"], ["left", "right"]
SCHEMA = dict(type="record", name="R", fields=[dict(name="k", type="long")] + [dict(name=name, type="long", default=0) for name in "bnw"])


def pick(chance):
    return chance.randrange(KEYS) if chance.random() < .5 else int((KEYS + 1) ** chance.random()) - 1


class GaveUp(Exception):
    pass


class Features(rig.Run):
    def __init__(self, args, folder):
        super().__init__(args, folder)
        self.writing = self.reading = self.operating = True
        self.local, self.tags, self.noting, self.threads = threading.local(), itertools.count(1), threading.Lock(), {}
        self.turns = {name: threading.Lock() for name in ("patched", "towers", "restored", *FED)}
        self.frozen, self.labels, self.backups, self.others, self.ingests = False, {}, {}, [], {}
        self.partitions, self.inputs = dict.fromkeys(WRITTEN + FED, 2), []

    def note(self, type, **fields):
        line = json.dumps(dict(type=type, end=now(), **fields))
        with self.noting:
            self.out.write(line + "\n")

    def post(self, region, path, body, method="POST", timeout=45):
        connections = self.local.__dict__
        try:
            if region not in connections:
                connections[region] = http.client.HTTPConnection(f"{self.args.net}.0.1", self.nodes[f"{region}-gateway-1"]["port"], timeout=timeout)
            connections[region].request(method, "/v1/" + path, None if body is None else json.dumps(body).encode())
            reply = connections[region].getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, http.client.HTTPException) as error:
            connections.pop(region).close()
            return 599, dict(error=dict(code="CONNECTION", message=repr(error)))

    def spawn(self, kind, work, *args):
        def guarded():
            try:
                work(random.Random(f"{self.args.seed} {work.__name__} {args}"), *args)
            except GaveUp as error:
                self.note("gave-up", text=str(error))
            except Exception:
                self.note("script-error", text=traceback.format_exc())
        self.threads.setdefault(kind, []).append(threading.Thread(target=guarded, daemon=True))
        self.threads[kind][-1].start()

    def active(self, region):
        """No Java recorder says here which controller is the active one."""
        return self.one("controller", region)

    # Clients

    def get(self, region, names, keys, session=None, last=False):
        begun, tokens = now(), session["tokens"] if session else {}
        status, answer = self.post(region, "get", dict(gets=[dict(dataset=name, keys=keys, **({"session": tokens[name]} if name in tokens else {})) for name in names]), timeout=15)
        if status != 200:
            self.note("unread", begun=begun, region=region, names=names, last=last, **answer["error"])
            return time.sleep(.2)
        for name, result in zip(names, answer["results"]):
            tokens[name] = result.pop("session")
            result["values"] = [row and [row[field] for field in "bnw"] for row in result["values"]]
        self.note("read", begun=begun, region=region, names=names, keys=keys, session=session and session["id"], last=last, results=answer["results"])

    def reader(self, chance, index):
        while self.reading:
            names, keys = chance.choice([GROUP, GROUP] + [[name] for name in WRITTEN + FED]), [pick(chance) for _ in range(12)]
            session = dict(id=next(self.tags), tokens={}) if index % 3 else None
            for _ in range(chance.randrange(200)):
                # Some stay at home, so that a frozen gateway doesn't hold them all.
                region = chance.choice(REGIONS) if index % 3 == 2 else REGIONS[index // 3 % 3]
                if self.reading:
                    self.get(region, names, keys + [pick(chance) for _ in range(6)], session)
                    time.sleep(chance.random() * .12 / self.args.rate)

    def writer(self, chance, name, index):
        session = dict(id=next(self.tags), tokens={})
        while self.writing:
            writes = []
            for key in {pick(chance) // WRITERS * WRITERS + index for _ in range(12)}:
                number, choice = chance.getrandbits(40), chance.randrange(100)
                # Two thirds of the keys only get merges, so their pushed rows stay in sight.
                choice = choice if key // WRITERS % 3 == 0 else max(choice, 15)
                change = dict(value=dict(b=0, n=number, w=number)) if choice < 10 else dict(delete=True) if choice < 15 else dict(set=dict(w=number)) if choice < 30 else dict(add=dict(n=number))
                label = dict(label=chance.choice("AB")) if name in GROUP and chance.random() < .4 else {}
                writes.append(dict(key=key, id=str(next(self.tags)), **change, **label))
            begun, region = now(), REGIONS[index % 3]
            for tries in itertools.count(1):
                latest = now()
                status, answer = self.post(region, f"datasets/{name}/write", dict(writes=writes, session=session["tokens"].get(name, "")))
                if status == 200 or not self.reading:
                    break
                self.note("unwritten", name=name, begun=latest, region=region, **answer["error"])
                region = chance.choice(REGIONS)
                time.sleep(.5)
            self.note("write", name=name, begun=begun, latest=latest, tries=tries, writes=writes, saved=status == 200, session=session["id"])
            if status == 200:
                session["tokens"][name] = answer["session"]
                if chance.random() < .3:
                    self.get(chance.choice([region] * 5 + list(REGIONS)), [name], [write["key"] for write in writes], session)
            time.sleep(chance.random() * .2 / self.args.rate)

    # Commands

    def command(self, chance, *words, anywhere=False, tries=8):
        """Repeats it until it succeeds, as a scheduler would."""
        for _ in range(tries):
            region, begun = chance.choice(REGIONS), now()
            done = self.tarn(*words, "--json", *([] if anywhere else ["--region", region]), region="anywhere" if anywhere else region, timeout=60)
            self.note("command", begun=begun, words=list(map(str, words)), status=done.returncode, text=(done.stdout or done.stderr)[-700:])
            if done.returncode == 0:
                return json.loads(done.stdout)
            if "The backup doesn't say exactly" in done.stdout:
                return dict(version=None)
            time.sleep(4)
        raise GaveUp(f"{words}: {done.stdout} {done.stderr[-300:]}")

    def call(self, chance, path, body, method="POST"):
        for _ in range(30):
            begun = now()
            status, answer = self.post(chance.choice(REGIONS), path, body, method)
            if method == "POST":
                self.note("command", begun=begun, words=[path.split("/")[-1], path, str(body)], status=0 if status == 200 else status, text=json.dumps(answer))
            if status < 500 and status != 429:
                return status, answer
            time.sleep(2)
        raise GaveUp(f"{path}: {answer}")

    def cut(self, chance, name):
        for _ in range(30):
            begun = now()
            status, answer = self.post(chance.choice(REGIONS), f"datasets/{name}/cut", {})
            if status == 200:
                return dict(text=answer["cut"], window=[begun, now()])
            time.sleep(2)
        raise GaveUp(f"cut {name}: {answer}")

    def file(self, rows):
        path = self.dir / "inputs" / f"{next(self.tags)}.jsonl"
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        return path

    def push(self, chance, name, cut=None, patch=False, label=None, hold=False):
        cut, tag = cut or self.cut(chance, name), next(self.tags)
        keys = {pick(chance) for _ in range(200)} if patch else [key for key in range(KEYS) if chance.random() < .9]
        rows = {key: None if patch and chance.random() < .15 else [tag, chance.getrandbits(40), 0] for key in keys}
        file = self.file(dict(k=key, **dict(zip("bnw", row or [])), **(dict(gone=not row) if patch else {})) for key, row in rows.items())
        self.note("push", tag=tag, name=name, patch=patch, label=label, window=cut["window"], rows=rows)
        words = ["push", name, file, "--as-of", cut["text"], "--id", tag, "--confirm", *["--patch", "--delete-if", "gone"] * patch, *["--hold"] * hold, *["--label", label] * bool(label)]
        if hold:
            self.command(chance, *words)
        else:
            self.change(GROUP if name in GROUP else [name], lambda: self.command(chance, *words)["version"], pushes=[tag])
        return tag

    def change(self, names, act, **what):
        """`act` returns the new version's number, or None if it was refused."""
        number = next(self.tags)
        self.note("asked", number=number, names=names, **what)
        version = act()
        self.note("changed", number=number, version=version)
        for name in names if version else ():
            self.served[name].append(version)

    def swap(self, chance, path, name, **body):
        before = self.served[name][-1]
        for _ in range(10):
            status, answer = self.call(chance, path, dict(body, if_version=before))
            if status == 200:
                return answer["version"]
            # A conflict may come from an earlier try that succeeded.
            seen = max(self.post(region, f"datasets/{name}/versions", None, "GET")[1].get("version", 0) for region in REGIONS)
            if seen > before or "to" in body:
                return seen if seen > before else None
            time.sleep(4)
        raise GaveUp(f"{path}: {answer}")

    def roll_back(self, chance, path, names):
        if earlier := self.served[names[0]][-3:-1]:
            to = chance.choice(earlier)
            self.change(names, lambda: self.swap(chance, path, names[0], to=to), to=to)

    def erase(self, chance, name, keys=None):
        keys = keys or [chance.randrange(5, KEYS) for _ in range(4)] + [chance.randrange(5, 100)]
        self.note("erasing", name=name, keys=keys)
        status, answer = self.call(chance, f"datasets/{name}/erase", dict(keys=keys))
        if status != 200:
            raise GaveUp(f"erase {name}: {answer}")
        session = dict(id=next(self.tags), tokens={name: answer["session"]})
        self.note("erased", name=name, keys=keys, session=session["id"])
        self.get(chance.choice(REGIONS), [name], keys, session)
        return keys

    def grow(self, chance, name):
        """Beside the dataset's other commands."""
        while self.operating and self.partitions[name] < 8:
            time.sleep(chance.uniform(.1, .3) * self.args.minutes * 60)
            while self.operating:
                if not self.frozen and self.call(chance, f"datasets/{name}/grow", dict(partitions=self.partitions[name] * 2))[0] == 200:
                    self.partitions[name] *= 2
                    break
                time.sleep(5)

    def back_up(self, chance, name):
        file, begun = self.dir / "inputs" / f"{next(self.tags)}.backup", now()
        result = self.command(chance, "export", name, file)
        self.backups.setdefault(name, []).append(dict(file=str(file), version=result["version"], window=[begun - (0 if result["log_answered"] else result["lag_ms"] / 1000), now()]))

    def restore(self, chance, name):
        backup = chance.choice(self.backups[name][-2:])
        self.change([name], lambda: self.command(chance, "restore", name, backup["file"], "--confirm")["version"], backup=backup)

    def operate(self, chance, name):
        while self.operating:
            with self.turns[name]:
                if not self.frozen:
                    getattr(self, "step_" + name)(chance)
                    if chance.random() < .5:
                        self.erase(chance, chance.choice(GROUP) if name == "towers" else name)
            time.sleep(chance.uniform(1, 8))

    def step_patched(self, chance):
        choice = chance.randrange(10)
        if choice < 2:
            self.roll_back(chance, "datasets/patched/rollback", ["patched"])
        elif choice < 8:
            self.push(chance, "patched", patch=True)
        else:
            # A slow job: its pinned cut must outlast several checkpoint ages, and newer patches must stay on top.
            cut = self.cut(chance, "patched")
            while now() < cut["window"][1] + 30:
                self.push(chance, "patched", patch=True)
                time.sleep(5)
            self.push(chance, "patched", cut)

    def step_towers(self, chance, choice=None):
        choice = chance.randrange(10) if choice is None else choice
        if choice < 4:
            label = chance.choice("AB")
            tags = [self.push(chance, name, label=label, hold=True) for name in GROUP]
            self.change(GROUP, lambda: self.swap(chance, "groups/towers/activate", "left", label=label), pushes=tags)
        elif choice < 7:
            self.roll_back(chance, "groups/towers/rollback", GROUP)
        else:
            self.push(chance, chance.choice(GROUP), patch=True)

    def step_restored(self, chance):
        self.back_up(chance, "restored")
        if chance.random() < .4:
            self.push(chance, "restored", patch=chance.random() < .7)
        time.sleep(chance.uniform(0, 6))
        self.restore(chance, "restored")

    # Feeds. They only add, so a key must always read as the sum of its first few messages.

    def messages(self, chance, name, count):
        rows = [dict(k=pick(chance), n=chance.getrandbits(40)) for _ in range(count)]
        self.note("write", name=name, begun=now(), latest=now(), tries=1, saved=False, session=None, writes=[dict(key=row["k"], add=dict(n=row["n"])) for row in rows])
        return rows

    def launch(self, log, words, **more):
        self.others.append(subprocess.Popen(list(map(str, words)), stdout=open(self.dir / "logs" / log, "a"), stderr=subprocess.STDOUT, start_new_session=True, **more))
        return self.others[-1]

    def step_filed(self, chance):
        words = ["write", "filed", self.file(self.messages(chance, "filed", int(15000 * self.args.rate))), "--add", "n", "--feed", "hourly"]
        self.inputs.append(words)
        region = chance.choice(REGIONS)
        first = self.launch("filed", [rig.TARN, *words, "--region", region], env=self.env(region, 300))
        with contextlib.suppress(subprocess.TimeoutExpired):
            first.wait(chance.uniform(1, 4))
        # A frozen run wakes after its successor has ended.
        self.note("feed-fault", hit=first.poll() is None)
        first.send_signal(chance.choice([signal.SIGKILL, signal.SIGSTOP]))
        self.command(chance, *words)
        self.note("fed", name="filed")
        first.send_signal(signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            first.wait(10)
        first.kill()

    def start_source(self):
        port, file = self.args.port + 140, self.dir / "source.properties"
        self.source = f"127.0.0.1:{port}"
        file.write_text(f"""process.roles=broker,controller\nnode.id=1\nlog.dirs={self.dir}/data/source\ncontroller.quorum.voters=1@127.0.0.1:{port + 1}
controller.listener.names=QUORUM\nlisteners=PLAINTEXT://{self.source},QUORUM://127.0.0.1:{port + 1}\nlistener.security.protocol.map=PLAINTEXT:PLAINTEXT,QUORUM:PLAINTEXT
offsets.topic.replication.factor=1\noffsets.topic.num.partitions=1\ngroup.initial.rebalance.delay.ms=0\nnum.partitions=3\nlog.cleaner.dedupe.buffer.size=2097152\n""")
        (self.dir / "consumer.properties").write_text("session.timeout.ms=6000\nheartbeat.interval.ms=1000\n")
        small = "-Xmx300m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"
        self.launch("source", self.java(*small, "kafka.tools.StorageTool", "format", "-t", "b3BzLXRlc3Qta2Fma2EtMQ", "-c", file)).wait()
        self.launch("source", self.java(*small, "kafka.Kafka", file))
        self.producer = self.launch("producer", self.java(*small, "Produce", self.source), stdin=subprocess.PIPE, text=True)

    def produce(self, chance):
        while self.writing:
            self.producer.stdin.writelines(f"{row['k'] % 3}{json.dumps(row)}\n" for row in self.messages(chance, "ingested", int(60 * self.args.rate) + 1))
            self.producer.stdin.flush()
            time.sleep(.1)

    def ingest(self, chance, region):
        while self.reading:
            process = self.launch(f"ingest-{region}", [rig.TARN, "ingest", "ingested", "--brokers", self.source, "--topic", "views", "--add", "n", "--region", region,
                                                      "--consumer-config", self.dir / "consumer.properties"], env=self.env(region, 300))
            while self.reading and process.poll() is None:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.note("ingest-ended", status=process.wait(chance.uniform(15, 45)), text=(self.dir / "logs" / f"ingest-{region}").read_text()[-400:])
                if self.writing and process.poll() is None:
                    self.note("feed-fault", hit=True)
                    process.send_signal(chance.choice([signal.SIGKILL, signal.SIGSTOP]))
                    time.sleep(chance.uniform(1, 14))
                    process.send_signal(signal.SIGCONT)
            time.sleep(2)

    def step_ingested(self, chance):
        time.sleep(chance.uniform(5, 15))
        # After a backup that has no mark of some partition, the feed rightly stops and asks for offsets.
        if not all(self.post(chance.choice(REGIONS), "datasets/ingested/get", dict(keys=[0, 1, 2]))[1].get("values", [None])):
            return
        self.back_up(chance, "ingested")
        time.sleep(chance.uniform(2, 10))
        self.restore(chance, "ingested")

    def lose_the_logs_end(self, r):
        """All log disks go back to a copy while clients go on. Then the runbook: override, accept, and repeat the erasures and the last input."""
        chance, logs = self.random, self.names("log")
        self.frozen = True
        with contextlib.ExitStack() as held:
            for turn in self.turns.values():
                held.enter_context(turn)
            self.strike(logs, outage="all")
            self.note("copying")
            self.kill(logs)
            self.note("copied")
            for name in logs:
                subprocess.run(["cp", "-a", "--sparse=always", self.dir / "data" / name, self.dir / "snapshots" / name], check=True)
            self.start(logs)
            self.heal()
            erased = self.erase(chance, "patched")
            self.step_filed(chance)
            self.hold(3, 10)
            self.note("losing")
            self.kill(logs)
            self.note("lost")
            self.wipe(logs)
            for name in logs:
                (self.dir / "snapshots" / name).rename(self.dir / "data" / name)
            self.start(logs)
            time.sleep(15)
            self.command(chance, "log", "override", "--confirm", anywhere=True)
            time.sleep(15)
            def accept(name):
                for _ in range(6):
                    with contextlib.suppress(GaveUp):
                        return self.command(chance, "dataset", "accept-loss", name, "--confirm", anywhere=True, tries=1)
                    self.tarn("log", "override", "--confirm")
                raise GaveUp(f"accept-loss {name}: " + self.tarn("status").stdout)
            def accept_each(chance, names):
                for name in names:
                    self.change(names, lambda: (accept(name), self.command(chance, "versions", name)["versions"][-1]["version"])[1], to=self.served[name][-1])
            for names in GROUP, ["patched"], ["restored"], ["ingested"], ["filed"]:
                self.spawn("acceptor", accept_each, names)
            self.join("acceptor", 200)
            self.erase(chance, "patched", erased)
            self.command(chance, *self.inputs[-1])
            self.note("accepted")
            self.backups.clear()
        self.frozen = False

    def record(self):
        self.lay_out()
        self.skewed = self.random.choice(REGIONS)
        (self.dir / "inputs").mkdir()
        (self.dir / "row.avsc").write_text(json.dumps(SCHEMA))
        self.out, self.served, chance = open(self.dir / "history/features.jsonl", "w", buffering=1), {name: [0] for name in WRITTEN + FED}, random.Random(self.args.seed)
        self.start(self.nodes)
        self.start_source()
        threading.Thread(target=self.watch, daemon=True).start()
        self.heal()
        for name in WRITTEN + FED:
            status, answer = self.call(chance, f"datasets/{name}", dict(key=["k"], schema=SCHEMA, partitions=2, keep=3, checkpoint_ms=10_000, retire_after_ms=40_000), "PUT")
            assert status < 300, answer
        self.change(GROUP, lambda: self.command(chance, "group", "create", "towers", *GROUP)["version"], to=0)
        self.spawn("first", self.push, "patched")
        self.spawn("first", self.push, "restored")
        self.spawn("first", self.step_towers, 0)
        self.join("first", 200)
        self.event("traffic")
        for index in range(36):
            self.spawn("reader", self.reader, index)
        for name, index in itertools.product(WRITTEN, range(WRITERS)):
            self.spawn("writer", self.writer, name, index)
        self.spawn("writer", self.produce)
        for region in REGIONS[:2]:
            self.spawn("ingest", self.ingest, region)
        for name in self.turns:
            self.spawn("operator", self.operate, name)
        for name in "patched", "right", "restored", "filed":
            self.spawn("grower", self.grow, name)
        faults, deck = self.args.faults.split(",") if self.args.faults else self.profile["faults"], []
        try:
            for half in range(2):
                deadline = now() + self.args.minutes * 30 if self.args.loss or not half else deadline + self.args.minutes * 30
                while now() < deadline:
                    time.sleep(self.random.choice([2, 5, 14]))
                    if deck := deck or self.random.sample(faults, len(faults)):
                        self.inflict(deck.pop())
                if self.args.loss and not half:
                    self.inflict("lose_the_logs_end")
            self.operating = False
            self.join("operator", 150)
            self.writing = False
            self.join("writer", 60)
            time.sleep(30)
            self.scan(chance)
            self.inflict("wipe_servers")
            time.sleep(5)
            self.scan(chance)
        except (rig.Stuck, GaveUp) as error:
            self.note("gave-up", text=repr(error))
        self.operating = self.writing = self.reading = False
        self.join("writer", 50)

    def join(self, kind, seconds):
        deadline = now() + seconds
        for thread in self.threads[kind]:
            thread.join(max(0, deadline - now()))
            if thread.is_alive():
                self.note("gave-up", text=f"a thread of the kind {kind} did not end")

    def scan(self, chance):
        for name in WRITTEN + FED:
            for region, start in itertools.product(REGIONS, range(0, KEYS, 200)):
                self.local.__dict__.clear()
                self.get(region, [name], list(range(start, start + 200)), last=True)
            self.note("versions", name=name, answer=self.call(chance, f"datasets/{name}/versions", None, "GET")[1])
            self.spawn("verifier", self.verify, name)
        self.join("verifier", 100)

    def verify(self, chance, name):
        done = self.tarn("verify", name, "--json")
        self.note("verify", name=name, status=done.returncode, text=done.stdout[-600:])

    def stop(self):
        self.operating = self.writing = self.reading = False
        for process in self.others:
            process.kill()
        super().stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=rig.PROFILES)
    parser.add_argument("--faults")
    parser.add_argument("--loss", action="store_true", help="halfway, the log loses its end, and the loss is accepted")
    for option, default in dict(seed=1, minutes=4.0, rate=1.0, port=14000, net="127.0", heal=180).items():
        parser.add_argument("--" + option, type=type(default), default=default)
    parser.set_defaults(datasets=None, crowd=False, server_memory=None, keep_data=False)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run = Features(args, pathlib.Path(tempfile.mkdtemp(prefix=f"features-{args.seed}-")))
    print("recording in", run.dir, flush=True)
    try:
        run.record()
    finally:
        run.stop()
    print("recorded", flush=True)
    with run.noting:
        return subprocess.run([sys.executable, HERE / "judge.py", run.dir]).returncode


sys.exit(main())
