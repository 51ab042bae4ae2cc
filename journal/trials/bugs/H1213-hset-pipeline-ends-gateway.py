"""One pipeline of 1,000 HSETs, each of 20 fields of a wide schema, runs a gateway out of heap. CONTROL=1 sends HMSET. FIELDS, HEAP."""
import collections, os, time
from one_region import *
WIDTH = int(os.environ.get("FIELDS", 20000))
with One() as c:
    c.define([{"name": f"f{i}", "type": "int", "default": 0} for i in range(WIDTH)]).set("first", {"f0": 1})
    pipeline = c.redis().pipeline(transaction=False)
    for key in range(1000):
        pipeline.execute_command("HMSET" if CONTROL else "HSET", f"{NAME}:{key}", *[x for i in range(key, WIDTH, 1000) for x in (f"f{i}", 1)])
    time.sleep(1)
    pipeline.connection = pipeline.connection_pool.get_connection()
    time.sleep(1)  # An idle connection's pipeline is read whole, and so becomes one run.
    try:
        print(collections.Counter(str(reply)[:80] for reply in pipeline.execute(raise_on_error=False)))
    except redis.ConnectionError as error:
        print(error)
    time.sleep(2)
    log = (c.dir / "logs/east-gateway-1.log").read_text()
    verdict([] if c.nodes(role="gateway")[0]["up"] else ["the gateway ended: " + log.splitlines()[-1][:200]])
