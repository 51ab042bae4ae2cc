"""Connections to ONE gateway that delete overlapping keys still count a key twice (promise 194; the fix of W657).

CONTROL=1 sends the same commands one after another."""
import collections, random, sys, threading
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/writes"]
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from logkit import *


def connect(region="central"):
    return redis.Redis(s.nodes[f"{region}-gateway-1"]["host"], s.port + 1, socket_timeout=90, single_connection_client=True, retry=Retry(NoBackoff(), 0))


with KitSite().up() as s:
    s.dataset("d", 6)
    WORKERS, wrong = 16, []
    connections = [connect() for _ in range(WORKERS)]
    for round in range(5):
        keys = [f"d:r{round}k{n}" for n in range(1000)]
        connections[0].mset({key: '{"n":1}' for key in keys})

        def work(connection):
            won = []
            for _ in range(5):
                mine, pipeline = random.sample(keys, 20), connection.pipeline(transaction=False)
                for key in mine:
                    pipeline.delete(key)
                won += [key for key, count in zip(mine, pipeline.execute()) if count]
            return won

        with concurrent.futures.ThreadPoolExecutor(1 if CONTROL else WORKERS) as pool:
            counts = collections.Counter(key for won in pool.map(work, connections) for key in won)
        wrong.append(sum(n > 1 for n in counts.values()))
    require(not any(wrong), f"BUG: keys whose DEL gave 1 more than once, by round: {wrong}")
    print("ok")
