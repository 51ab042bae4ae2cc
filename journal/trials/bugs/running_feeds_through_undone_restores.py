"""Running ingest, numbered runs and id writes through restores that are served, undone, replaced or killed. Every sum must be exact."""
import random, threading
from cures_kit import *
chance = random.Random(int(os.environ.get("SEED", 1)))
TK, FK = [f"t{i}" for i in range(30)], [f"f{i}" for i in range(30)]
class C(One):
    def up(self): self.must("local", "up", "--dir", self.dir, "--servers", 1, "--port", self.port)
with C() as c, Source() as kafka:
    c.create({"n": "long"}, "--partitions", 2)
    c.must("push", NAME, c.rows("1.jsonl", [{"id": f"k{i}", "n": 1} for i in range(30_000)]))
    kafka.do("create", "views", 2)
    sums, inputs, backups, lock, parts = {}, [], [], threading.Lock(), 2
    IDS = ["--id", "e"] if os.environ.get("IDS") else []
    events = iter(range(10**9))
    def extra(): return {"e": f"e{next(events)}"} if IDS else {}
    def produce():
        r = random.Random(5)
        while True:
            with lock:
                for p in range(2):
                    ms = [(r.choice(TK[p::2]), r.randrange(1, 40) if IDS else r.randrange(400)) for _ in range(10)]
                    kafka.send("views", [(k, {"id": k, "n": n, **extra()} if n else None) for k, n in ms], p)
                    for k, n in ms: sums[k] = (sums.get(k) or 0) + n if n else None
            time.sleep(.05)
    threading.Thread(target=produce, daemon=True).start()
    conf = c.file("c.properties", "session.timeout.ms=6000\nheartbeat.interval.ms=1000\n")
    log = open(c.scratch / "ingest.log", "a")
    def ingest(): return subprocess.Popen([TARN, "ingest", NAME, "--brokers", kafka.address, "--topic", "views", "--add", "n", "--from-beginning", "--consumer-config", conf, *IDS], env=c.env, stdout=log, stderr=log)
    feed = ingest()
    def words(i): return ["write", NAME, inputs[i], "--add", "n", "--feed", "hourly", "--run", i + 1, *IDS]
    def new_run():
        rows = [{"id": chance.choice(FK), "n": chance.randrange(1, 99), **extra()} for _ in range(20_000)]
        for row in rows: sums[row["id"]] = sums.get(row["id"], 0) + row["n"]
        inputs.append(c.rows(f"in{len(inputs)}.jsonl", rows))
        return c.start(*words(len(inputs) - 1))
    def settle(p):
        if not c.end(p): c.must(*words(len(inputs) - 1))
    def check(after):
        with lock:
            def wrong(): return {k: (v, sums.get(k)) for k, v in zip(TK + FK, c.read(*TK, *FK)) if v != sums.get(k)}
            until(lambda: not wrong() or feed.poll() is not None, 70)
            if w := wrong():
                print((c.scratch / "ingest.log").read_text()[-2500:]); verdict([f"after {after}, ingest {feed.poll()}: {w}"])
        print("== right after", after, flush=True)
    def backup():
        had = len(inputs); p = new_run(); time.sleep(chance.uniform(0, 2))
        f = c.scratch / f"{len(backups)}.backup"
        c.must("export", NAME, f, program=chance.choice([TARN, OLD])); backups.append((f, had)); settle(p)
    def undo():
        p = new_run(); time.sleep(chance.uniform(0, 1.5))
        frozen = chance.random() < .5
        if frozen: time.sleep(.5); feed.send_signal(signal.SIGSTOP)
        for _ in range(chance.choice([1, 1, 2])):
            r = c.frozen_restore(NAME, chance.choice(backups)[0], *chance.choice([[], [], ["--leave-feeds"]])); r.kill()
        c.must("abort", NAME)
        feed.send_signal(signal.SIGCONT); settle(p)
    def restore():
        f, had = chance.choice(backups)
        if chance.random() < .4: c.frozen_restore(NAME, chance.choice(backups)[0]).kill()
        c.must("restore", NAME, f, "--confirm")
        if chance.random() < .5: c.frozen_restore(NAME, chance.choice(backups)[0]).kill(); c.must("abort", NAME)
        for i in range(had, len(inputs)):
            if not c.show(*words(i)): setup("is lower" in c.said, "run refused")
    def grow():
        global parts
        if parts < 16: parts *= 2; c.must("dataset", "grow", NAME, "--partitions", parts)
    def bounce():
        global feed
        feed.kill(); feed = ingest()
    def erase(): c.must("erase", NAME, f"k{chance.randrange(999)}", "--only")
    try:
        settle(new_run()); check("start"); backup()
        end = time.time() + int(os.environ.get("SECS", 240))
        while time.time() < end:
            op = chance.choice([backup, backup, undo, undo, undo, restore, restore, restore, grow, bounce, erase]); op(); check(op.__name__)
    finally:
        feed.kill()
    verdict([])
