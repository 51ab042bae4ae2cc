"""Three regions under a checked load, beside half-finished handshakes, stalled readers and pauses. MIX=1 has 0.6.0 and the JDK's TLS in it."""
from rig import *
import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
R = ["east", "central", "west"]; MIX = os.environ.get("MIX")
with Rig([f"{x}-log-1" for x in R] + [f"{x}-server-1" for x in R] + ["east-controller-1"], OLD if MIX else NEW) as r:
    for n in r.names: r.start(n, OLD if MIX and (n.startswith("central") or "contr" in n) else NEW, NOSSL if MIX and n.startswith("west") else "")
    r.create("s", "--bytes", "--partitions", 6)
    ds = [r.driver()] + ([r.driver(build=OLD), r.driver(opts=NOSSL)] if MIX else [])
    def load(label, seconds, meanwhile):
        for i, d in enumerate(ds): tell(d, f"load {label}{i} {seconds}")
        meanwhile()
        for d in ds: say(label, hear(d))
        say("   MiB, fds:", {n: r.use(n) for n in r.up})
    load("calm", 8, lambda: 0)
    ctx = context(r.sec / "users/admin.pem"); h, p = r.at["east-log-1"]
    def halves(seconds=20):
        end, counts = time.time() + seconds, {}
        def go(at):
            i = 0
            while time.time() < end:
                i += 1
                try:
                    with socket.create_connection(at, timeout=3) as s:
                        if i % 2: s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                        a, b = ssl.MemoryBIO(), ssl.MemoryBIO(); t = ctx.wrap_bio(a, b)
                        with contextlib.suppress(ssl.SSLWantReadError): t.do_handshake()
                        hello = b.read(); k = i % 7
                        if k == 0: s.sendall(hello[:50]); time.sleep(.002); continue
                        s.sendall(hello)
                        if k == 1: continue
                        while True:
                            x = s.recv(65536); a.write(x)
                            if not x: raise OSError()
                            try: t.do_handshake(); break
                            except ssl.SSLWantReadError: pass
                        if k == 2: continue
                        t.write(kafka(18, 0)); rest = b.read()
                        s.sendall(rest[:len(rest) // 2] if k == 3 else rest[:-3] if k == 4 else rest[:-3] + b"xxx" if k == 5 else rest); time.sleep(.002)
                except OSError: counts["errors"] = counts.get("errors", 0) + 1
            counts[at[1]] = i
        ts = [threading.Thread(target=go, args=(a,)) for a in ((h, p), (h, p+1), r.at["east-server-1"])]
        [t.start() for t in ts]; [t.join() for t in ts]; say(counts)
    kept = []
    def stalls():
        for at in (h, p), r.at["east-server-1"]:
            for i in range(100):
                s = socket.create_connection(at); s.sendall(b"\x16\x03\x01\x02\x00\x01"); kept.append(s)
        for i in range(10):
            s = socket.socket(); s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048); s.connect((h, p)); t = ctx.wrap_socket(s); t.settimeout(.2); kept.append(t)
            with contextlib.suppress(OSError): t.sendall(kafka(18, 0) * 12000)
        for n in "central-log-1", "east-server-1", "west-log-1", "east-log-1":
            r.up[n].send_signal(signal.SIGSTOP); time.sleep(3); r.up[n].send_signal(signal.SIGCONT); time.sleep(2)
        ds[0].send_signal(signal.SIGSTOP); time.sleep(2); ds[0].send_signal(signal.SIGCONT)
    if not MIX:
        for i in range(3): load(f"halves{i}", 20, halves)
    load("stalls", 35, stalls)
    def rotate():
        for step in "new-ca", "renew", "retire": r.tarn("security", step); time.sleep(2.5)
    load("rotation", 20, rotate)
    load("after", 5, lambda: 0)
    say(r.tarn("verify", "s", check=False).stdout)
    if not MIX:
        r.kill("central-log-1"); r.kill("west-log-1")
        for i in range(3): time.sleep(12); say("two down:", {n: r.use(n) for n in r.up})
