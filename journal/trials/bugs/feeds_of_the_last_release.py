"""Unfinished inputs, a topic and backups of the release that TARN_PREVIOUS_RELEASE names, through a rolling upgrade and restores. Every sum must be exact."""
from cures_kit import *
with Old() as c, Source() as kafka:
    bad = []
    def want(name, key, n, what):
        got = c.read(key, name=name)[0]; print("==", what, got, "wanted", n, flush=True)
        if got != n: bad.append(what)
    def f(name, count, n=1): return c.rows(name, [{"id": f"k{i % 10}", "n": n} for i in range(count)])
    def killed(name, *words):
        before = c.read("k0", name=name)
        p = c.start(*words, program=OLD)
        while p.poll() is None and c.get_(name) == before[0]: time.sleep(.02)
        p.kill(); print("killed at", c.read("k0", name=name))
    def get_(name):
        v = c.gateway("east").post(name, "get", {"keys": ["k0"]})[1]["values"][0]; return v and v["n"]
    c.get_ = get_
    big = f("big.jsonl", 300_000); s1, s2 = f("s1.jsonl", 10), f("s2.jsonl", 20)
    for n in "unnamed named dated topic left".split(): c.create({"n": "long"}, name=n)
    killed("unnamed", "write", "unnamed", big, "--add", "n")
    c.old("write", "named", s1, "--add", "n", "--feed", "h"); killed("named", "write", "named", big, "--add", "n", "--feed", "h")
    c.old("write", "dated", s1, "--add", "n", "--feed", "h", "--run", "2030-01-31T08"); killed("dated", "write", "dated", big, "--add", "n", "--feed", "h", "--run", "2030-01-31T09")
    for n in "unnamed named dated".split(): c.old("export", n, c.scratch / f"{n}.backup")
    kafka.do("create", "v", 2); sent = 0
    def send(k):
        global sent
        for p in range(2): kafka.send("v", [(f"k{i}", {"id": f"k{i}", "n": 1}) for i in range(p, 10, 2)] * k, p)
        sent += k
    ing = lambda n: ("ingest", n, "--brokers", kafka.address, "--topic", "v", "--add", "n", "--once")
    send(5)
    for n in ("topic", "left"): c.old(*ing(n))
    c.old("push", "left", c.rows("p.jsonl", [{"id": f"p{i}", "n": 1} for i in range(100_000)] + [{"id": "k0", "n": 5}]), "--as-of", c.run("cut", "left").stdout.strip())
    for n in ("topic", "left"): c.old("export", n, c.scratch / f"{n}.backup")
    send(5); c.must(*ing("topic")); c.old(*ing("left")); want("topic", "k0", sent, "new ingest, old cluster")
    c.restart("log", "controller")
    c.must("export", "topic", c.scratch / "new.backup"); send(3); c.must(*ing("topic"))
    c.old("restore", "topic", c.scratch / "new.backup", "--confirm"); c.must(*ing("topic")); want("topic", "k0", sent, "old restore of new backup in format 5")
    p = c.start("restore", "left", c.scratch / "left.backup", "--confirm", program=OLD)
    e0 = c.json("feeds", "left")["feeds"][0]["epoch"]
    while p.poll() is None and c.json("feeds", "left")["feeds"][0]["epoch"] == e0: pass
    p.kill(); c.end(p); c.show("abort", "left"); c.show("feeds", "left")
    c.upgrade("server", "gateway")
    import re
    for rnd in range(2):
        c.show("write", "unnamed", big, "--add", "n", "--feed", "h", "--run", 1)
        m = re.search(r"Finish it with --feed (\S+) --run (\d+)", c.said)
        if m: c.show("write", "unnamed", big, "--add", "n", "--feed", m[1], "--run", m[2]); c.show("write", "unnamed", big, "--add", "n", "--feed", "h", "--run", 1)
        want("unnamed", "k0", 30000, "unnamed")
        for n in ("named", "dated"):
            for _ in range(2): c.show("write", n, big, "--add", "n", "--feed", "h", "--run", 2030013109)
            c.show("write", n, s2, "--add", "n", "--feed", "h", "--run", 2030013110)
            c.show("write", n, s1, "--add", "n", "--feed", "h", "--run", 2030013108)
            want(n, "k0", 30003, n)
        if not rnd:
            for n in "unnamed named dated".split(): c.must("restore", n, c.scratch / f"{n}.backup", "--confirm")
    send(2); c.must(*ing("topic")); want("topic", "k0", sent, "after upgrade")
    c.must("restore", "topic", c.scratch / "topic.backup", "--confirm"); c.must(*ing("topic")); want("topic", "k0", sent, "old backup")
    c.frozen_restore("left", c.scratch / "left.backup").kill(); c.show("abort", "left"); c.show("restore", "left", c.scratch / "left.backup", "--confirm", "--leave-feeds")
    c.must("restore", "left", c.scratch / "left.backup", "--confirm"); c.must(*ing("left")); want("left", "k0", sent, "left")
    verdict(bad)
