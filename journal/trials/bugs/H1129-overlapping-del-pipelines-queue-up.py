"""80 connections each pipeline 25 DELs of 100 shared keys: 31 s, against 2.4 s before. CONTROL=1 gives each its own keys."""
import sys, threading, collections, random, redis
sys.path[:0] = ["../shared/bugs/recovery"]
from kit import *
with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 2); c.write({"key": "x", "value": {"n": 1}})
    R = lambda: redis.Redis("127.0.0.1", int(c.urls["east"].split(":")[-1]) + 1, socket_timeout=60)
    for n, shared in [(80, not CONTROL)]:
        keys = [f"{NAME}:c{i}" for i in range(100 if shared else 25 * n)]
        R().mset({k: '{"n":1}' for k in keys}); out = []; t0 = time.time()
        def d(i):
            p = R().pipeline(transaction=False); [p.delete(k) for k in (random.sample(keys, 25) if shared else keys[25*i:25*i+25])]; out.extend(p.execute(raise_on_error=False))
        ts = [threading.Thread(target=d, args=[i]) for i in range(n)]; [t.start() for t in ts]; [t.join() for t in ts]
        print(n, shared, collections.Counter(map(str, out)), round(time.time() - t0, 1), flush=True)
    verdict([f"the last pipeline took {time.time() - t0:.0f} s"] if time.time() - t0 > 15 else [])
