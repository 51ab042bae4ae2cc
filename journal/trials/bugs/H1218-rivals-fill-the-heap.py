"""Many connections pipeline HSETs to the same ten keys. CONTROL=1 gives each connection its own ten."""
from plain import *
import socket, threading, urllib.parse, collections
CALLERS, DEPTH = int(os.environ.get("CALLERS", 200)), int(os.environ.get("DEPTH", 200))
class One(Plain):
    def up(self): self.run("local", "up", "--dir", self.dir, "--regions", 1, "--port", self.port)
with One() as c:
    c.create({"a": "long"}, "--partitions", 1); port = urllib.parse.urlparse(c.urls["east"]).port + 1
    c.write({"key": "warm", "set": {"a": 1}})
    seen, end = collections.Counter(), time.time() + 20
    def work(i):
        words = lambda n: ["HSET", f"{NAME}:k{i if CONTROL else 0}-{n % 10}", "a", "1"]
        data = "".join("*4\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words(n)) for n in range(DEPTH)).encode()
        try:
            s = socket.create_connection(("127.0.0.1", port), 30); f = s.makefile("rb")
            while time.time() < end:
                s.sendall(data)
                for _ in range(DEPTH):
                    if not (line := f.readline()): raise EOFError()
                    seen[line[:130]] += 1
        except (OSError, EOFError) as e: seen[repr(e)] += 1
    ts = [threading.Thread(target=work, args=(i,)) for i in range(CALLERS)]; [t.start() for t in ts]; [t.join() for t in ts]
    print(dict(seen))
    verdict([l for l in (c.dir / "logs/east-gateway-1.log").read_text().splitlines() if "OutOfMemory" in l][:1]
            + [f"{n} failed: {what}" for what, n in seen.items() if what[:1] != b":"])
