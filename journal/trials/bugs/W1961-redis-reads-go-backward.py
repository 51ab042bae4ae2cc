"""One Redis client's reads go backward, with no error, when its gateway fails (promises 3 and 24, W656).

MODE=canary (default): redis-py's cluster client reads version 2, which is on trial in its region. Its gateway is killed, it finds another by itself, and reads version 1.
MODE=cluster: it writes 2 and reads 2. Its gateway is killed, and it lands in a region that lags and can reach no other. It reads 1.
MODE=restart: a plain pooled client writes 2 and reads 2 while its region's server lags. The gateway is restarted, and the same client reads 1.
CONTROL=1 leaves the gateway alone. Run it from a checkout's root. It exits with 1 if it shows the bug."""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path.cwd().parent / "shared/bugs/lib"))
from plain import *
import redis

MODE = os.environ.get("MODE", "canary")
with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    c.push([{"id": "k", "n": 1}])
    nodes = c.nodes()
    [gateway] = c.nodes(role="gateway", region="east")
    port, key = int(gateway["http"].rpartition(":")[2]) + 1, f"{{tarn}}{NAME}:k"
    for region in c.urls:
        c.get("k", region=region)
    client = redis.Redis("127.0.0.1", port) if MODE == "restart" else redis.RedisCluster("127.0.0.1", port)

    def read():
        try:
            return client.hget(key, "n")
        except redis.RedisError as error:
            return str(error)[:80]

    setup(read() == b"1", "no first read")
    if MODE == "canary":
        c.push([{"id": "k", "n": 2}], "--canary", "east")
        setup(until(lambda: read() == b"2", 20), "the canary isn't read")
    else:
        lagging = "east" if MODE == "restart" else "central"
        c.write({"key": "other", "value": {"n": 0}})
        [server] = [n for n in nodes if n["role"] == "server" and n["region"] == lagging]
        c.pause([server])
        time.sleep(4)
        client.hset(key, "n", 2)
        setup(read() == b"2", "the write isn't read")
        # Stands for a cut: the lagging server hears from nobody.
        c.pause([n for n in nodes if n["role"] != "gateway" and n != server and not (CONTROL and MODE == "cluster" and n["name"] == "east-server-1")])
        os.kill(server["pid"], signal.SIGCONT)
    if not CONTROL:
        c.kill([gateway])
        if MODE == "restart":
            time.sleep(1)
            c.run("local", "start", gateway["name"], "--dir", c.dir, check=False, timeout=60)
    later = [read() for _ in range(3)]
    c.resume()
    if not CONTROL:
        c.run("local", "up", "--dir", c.dir)
    print("after 2, the client read", later)
    verdict(["the client read 2 and then 1"] if b"1" in later else [])
