"""With no fault, a few large Redis pipelines at once get OVERLOADED for thousands of commands (promises 202, 203).

Each pipeline is within the limit for one, and its caller reads the replies as they come. CONTROL=1 sends them one after another."""
import collections, random, sys, threading
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/writes"]
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from logkit import *


def connect(region="central"):
    return redis.Redis(s.nodes[f"{region}-gateway-1"]["host"], s.port + 1, socket_timeout=90, single_connection_client=True, retry=Retry(NoBackoff(), 0))


with KitSite().up() as s:
    import socket
    s.dataset("d", 6)
    LOADERS, COMMANDS = int(os.environ.get("LOADERS", 6)), int(os.environ.get("COMMANDS", 40_000))
    packer = redis.Connection()

    def payload(name, count):
        return b"".join(b"".join(packer.pack_command("HSET", f"d:{name}-{n}", "n", n, "s", os.urandom(50).hex())) for n in range(count))

    def load(data):
        with socket.create_connection((s.nodes["central-gateway-1"]["host"], s.port + 1), 200) as connection:
            threading.Thread(target=connection.sendall, args=(data,), daemon=True).start()
            replies, seen = connection.makefile("rb"), collections.Counter()
            try:
                for _ in range(data.count(b"HSET")):
                    seen[replies.readline().decode().strip()[:110]] += 1
            except OSError as error:
                seen[repr(error)] += 1
            return seen

    load(payload("warm", 5000))
    bad = 0
    for round in range(2):
        payloads = [payload(f"{round}-{n}", COMMANDS) for n in range(LOADERS)]
        began = time.time()
        with concurrent.futures.ThreadPoolExecutor(1 if CONTROL else LOADERS) as pool:
            seen = sum(pool.map(load, payloads), collections.Counter())
        print(f"{time.time() - began:.0f} s, load average {os.getloadavg()[0]:.0f}: {dict(seen)}", flush=True)
        bad += sum(n for reply, n in seen.items() if not reply.startswith(":"))
    require(not bad, f"BUG: {bad} commands failed")
    print("ok")
