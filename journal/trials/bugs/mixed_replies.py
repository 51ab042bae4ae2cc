"""Java clients read values of 12 bytes to 3 MB from servers with little memory, while clients and servers are paused, closed and killed. Every byte is checked.
Usage: mixed_replies.py SECONDS [--secure]. PROGRAM names an installation's `tarn`, which may have its ahead-of-time caches."""
import random, sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

base.TARN = PROGRAM = pathlib.Path(os.environ.get("PROGRAM", "build/tarn"))


class Small(One):
    def up(self):
        self.env.update(TARN_CROWDED="", TARN_SERVER_MEMORY_BYTES=str(32 << 20))
        self.run("local", "up", "--dir", self.dir, "--regions", 1, "--servers", 3, "--port", self.port, *sys.argv[2:])


def client(seconds):
    return subprocess.Popen([base.JAVA, "-Xmx900m", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-cp", f"{PROGRAM.parent}/lib/*",
                             "journal/trials/bugs/MixedReplies.java", c.env["TARN_CLUSTER"], NAME, str(seconds)], env=c.env)


with Small() as c:
    c.run("dataset", "create", NAME, "--bytes", "--partitions", 6)
    setup(client(0).wait() == 0, "no values")
    c.run("export", NAME, backup := c.scratch / "a.backup")
    c.run("restore", NAME, backup, "--confirm")
    clients, servers = [client(sys.argv[1]) for _ in range(2)], c.nodes(role="server")
    print("from a cache:", b"AOTCache=" in pathlib.Path(f"/proc/{servers[0]['pid']}/cmdline").read_bytes(), flush=True)
    while time.sleep(random.uniform(.5, 3)) or all(one.poll() is None for one in clients):
        if random.random() < .04:
            c.kill([random.choice(servers)])
            time.sleep(1)
            c.up()
            servers = c.nodes(role="server")
        else:
            c.pause([random.choice(servers + [{"pid": one.pid} for one in clients])])
            time.sleep(random.choice([.05, .3, 2]))
            c.resume()
    counted = "tarn_read_cold_keys_total", "tarn_read_shed_total", "tarn_read_keys_total"
    if not sys.argv[2:]:
        print(*(line for line in urllib.request.urlopen(servers[0]["metrics"]).read().decode().splitlines() if line.startswith(counted)), sep="\n")
    errors = [line[:300] for log in c.dir.glob("logs/*server*") for line in log.read_text().splitlines() if " ERROR " in line or "Closing the conn" in line]
    verdict(["a client read a wrong value"] * any([one.wait() for one in clients]) + errors[:10])
