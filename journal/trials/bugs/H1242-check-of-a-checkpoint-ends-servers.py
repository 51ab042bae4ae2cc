"""A row that appends have grown to 60 MB ends its servers at the next checkpoint, and again after each restart. Nobody reads the row.
CONTROL=1 has no checkpoint. HEAP (256m, the default of a server with 1 GiB), ROWS (each in some partition), MB and SERVERS vary it.
TRIGGER=verify or TRIGGER=export runs that command in place of the checkpoint."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../../shared/bugs/lib"]
from plain import *

HEAP, ROWS, MB = os.environ.get("HEAP", "256m"), int(os.environ.get("ROWS", 1)), int(os.environ.get("MB", 60))

class OneRegion(Plain):
    def up(self):
        self.env["TARN_JAVA_OPTS"] = f"-Xmx{HEAP} -XX:ActiveProcessorCount={os.environ.get('CORES', 2)}"
        self.run("local", "up", "--dir", self.dir, "--regions", 1, "--servers", self.servers, "--port", self.port)

with OneRegion(servers=int(os.environ.get("SERVERS", 1))) as c:
    servers = c.nodes(role="server")
    deaths = lambda: [open(n["log"]).read().count("Terminating due to java.lang.OutOfMemoryError") for n in servers]
    c.create({"n": "long", "l": {"type": "array", "items": "string"}}, "--partitions", ROWS)
    c.run("dataset", "create", "other", "--bytes")
    other = lambda: c.gateway("east").post("other", "get", {"keys": ["a"], "timeout_ms": 3000})[0]
    session = ""
    for i in range(MB):
        for key in map(str, range(ROWS)):
            session = c.write({"key": key, "append": {"l": [os.urandom(500_000).hex()]}, "keep_last": 1000}, {"key": key, "add": {"n": 1}}, session=session)
    print("whole:", str(c.call("get", keys=["0"], session=session))[:200] if HEAP == "256m" else "not read")
    print("field:", c.call("get", keys=["0"], fields=["n"], session=session), "bystander:", other(), flush=True)
    setup(not any(deaths()), "a server ended before the checkpoint")
    if (trigger := os.environ.get("TRIGGER")) and not CONTROL:
        with contextlib.suppress(subprocess.TimeoutExpired):
            print(c.run(trigger, NAME, *[c.scratch / "rows.avro"] * (trigger == "export"), check=False, timeout=30).stderr[-300:])
    elif not CONTROL:
        c.run("dataset", "set", NAME, "--checkpoint", "10s")
    if not until(lambda: all(deaths()), 40) and not any(deaths()):
        print(c.run("versions", NAME).stdout, "bystander:", other())
        verdict([])
    first = deaths()
    print("deaths:", first, "bystander:", other(), flush=True)
    c.run("local", "start", "--dir", c.dir, *[n["name"] for n in servers], check=False)
    until(lambda: min(deaths()) > 1, 20)
    verdict([f"servers ran out of heap {first} times, and {deaths()} after a restart; a read of another dataset gets {other()}"])
