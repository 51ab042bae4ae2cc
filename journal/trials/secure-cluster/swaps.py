from rig import *
import json
with Rig(["east-log-1", "east-controller-1", "east-server-1", "east-server-2", "east-server-3"]) as r:
    for n in r.names: r.start(n)
    (r.dir / "s.avsc").write_text(json.dumps({"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "n", "type": "long", "default": 0}, {"name": "tag", "type": "string", "default": ""}]}))
    r.create("s", "--key", "id", "--schema", r.dir / "s.avsc", "--partitions", 6, "--keep", 3)
    cut = json.loads(r.tarn("cut", "s", "--json").stdout)["cut"]
    def do(*w, **k):
        t = time.time(); d = r.tarn(*w, check=False, **k); say(w[0], *w[-2:], f"{time.time()-t:.1f}s", (d.stdout + d.stderr).strip()[-130:].replace("\n", " "))
    def push(tag, *w): do("push", "s", "-", "--as-of", cut, *w, input="".join(json.dumps({"id": i, "n": 0, "tag": tag}) + "\n" for i in range(2000)))
    push("A"); d = r.driver(program="Swaps.java")
    push("B"); do("rollback", "s"); do("rollback", "s", "--to", 2); push("C"); do("rollback", "s")
    push("E", "--hold"); do("activate", "s", "--canary", "east"); do("abort", "s")
    r.up["east-server-2"].send_signal(signal.SIGSTOP); push("F"); r.up["east-server-2"].send_signal(signal.SIGCONT); do("rollback", "s")
    r.kill("east-server-3"); push("G"); r.start("east-server-3"); do("rollback", "s")


    say(ask(d, "stop")); do("verify", "s")
