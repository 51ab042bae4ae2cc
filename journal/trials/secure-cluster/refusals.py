from rig import *
def dial(at, ctx):
    return ctx.wrap_socket(socket.create_connection(at, timeout=4))
def alive(c, kind):
    try:
        if kind == "kafka":
            c.sendall(kafka(18, 0)); c.settimeout(4); n = c.recv(4)
            if n: n = struct.unpack(">i", n)[0]; c.recv(n); return "open"
            return "closed"
        c.settimeout(.7); return "closed" if not c.recv(100) else "data"
    except TimeoutError: return "open" if kind == "rpc" else "HUNG"
    except OSError as e: return "closed"
def new(at, ctx, kind):
    try:
        with dial(at, ctx) as c: return alive(c, kind)
    except OSError: return "closed"
with Rig(["east-log-1", "east-controller-1", "east-server-1", "east-server-2"]) as r, Rig(["east-log-1"]) as foreign:
    for n in r.names: r.start(n, opts=NOSSL if os.environ.get("JDK") else "")
    for u in "gone", "short": r.tarn("security", "user", u, "--write", "s")
    r.create("s", "--bytes", "--partitions", 2)
    lh, lp = r.at["east-log-1"]
    ports = {"log": ((lh, lp), "kafka"), "quorum": ((lh, lp+1), "kafka"), "guard": ((lh, lp+2), "rpc"), "ctl": (r.at["east-controller-1"], "rpc"), "server": (r.at["east-server-1"], "rpc")}
    def row(label, ctx): say(f"{label:34}", {k: new(a, ctx, kind) for k, (a, kind) in ports.items()})
    def hold(ctx):
        held = {k: dial(a, ctx) for k, (a, _) in ports.items()}; time.sleep(.3)
        return held
    def held(label, cs): say(f"{label:34}", {k: alive(c, ports[k][1]) for k, c in cs.items()})
    admin, node, gone = (context(r.sec / p) for p in ("users/admin.pem", "nodes/east-server-2.pem", "users/gone.pem"))
    d = r.driver(opts=NOSSL if os.environ.get("JDK") else ""); say(ask(d, "put k 1"))
    row("admin (open)", admin); row("no certificate", context(None)); row("foreign node", context(foreign.sec / "nodes/east-log-1.pem")); row("foreign admin", context(foreign.sec / "users/admin.pem"))
    r.tarn("security", "renew", "short", "--valid-for", "12s"); ends = time.time() + 12; time.sleep(1.5)
    short = context(r.sec / "users/short.pem"); row("short, valid (open)", short); hs = hold(short)
    time.sleep(max(0, ends + 2.5 - time.time())); row("expired, new", short); held("expired, open before", hs)
    row("gone, valid (open)", gone); hg = hold(gone); r.tarn("security", "remove", "gone"); time.sleep(2.5); held("removed, open before", hg)
    hg = hold(gone); time.sleep(2.5); held("removed, new + 2.5 s", hg)
    tell(d, "load r 30"); row("old node (open)", node)
    r.tarn("security", "new-ca"); time.sleep(2.5); r.tarn("security", "renew"); time.sleep(2.5); row("old node, both CAs (open)", node)
    hn, ha = hold(node), hold(admin)
    r.tarn("security", "retire"); time.sleep(2.5)
    held("retired node, open before", hn); held("retired admin, open before", ha); row("retired node, new", node); row("retired admin, new", admin); row("new admin (open)", context(r.sec / "users/admin.pem"))
    say("load through the rotation:", hear(d))
    # A mock takes a stopped node's address, with its own certificate or another node's, which callers have accepted at that one's host.
    for victim, other in ("east-server-2", "east-server-1"), ("east-log-1", "east-server-1"):
        r.kill(victim)
        for pem in other, victim, other:
            c = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); c.load_cert_chain(r.sec / f"nodes/{pem}.pem"); got = {"talked": 0, "refused": 0}
            with socket.create_server(r.at[victim]) as l:
                l.settimeout(.3); end = time.time() + 5; tell(d, "put k 2") if victim.endswith("log-1") else tell(d, "load m 4")
                while time.time() < end:
                    try: s, _ = l.accept()
                    except TimeoutError: continue
                    try:
                        s.settimeout(1)
                        with c.wrap_socket(s, server_side=True) as t: got["talked" if t.recv(9) else "refused"] += 1
                    except OSError: got["refused"] += 1
            say(f"at {victim} with the key of {pem}:", got)
