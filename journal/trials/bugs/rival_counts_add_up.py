"""Rivals HSET, HDEL and DEL a few keys through all gateways. Counts must add up to what the keys have, also while a server is killed."""
import random, threading, redis, collections
from redis.backoff import NoBackoff
from redis.retry import Retry
from cures_kit import *
with One() as c:
    c.create({"n": "long", "a": "long", "b": "string"}, "--partitions", 2)
    c.must("push", NAME, c.rows("p.jsonl", [{"id": f"k{i}", "n": 1, "a": None, "b": "x"} for i in range(4)]))
    ports = [int(u.rpartition(":")[2]) for u in c.urls.values()]
    net, unknown, lock, going, done = collections.Counter({f"k{i}": 2 for i in range(4)}), set(), threading.Lock(), True, 0
    rows = collections.Counter()
    def rival(seed):
        global done
        r = random.Random(seed); db = redis.Redis("127.0.0.1", r.choice(ports) + 2, retry=Retry(NoBackoff(), 0))
        while going:
            ops = [(r.choice(["HSET", "HDEL"]), f"k{r.randrange(4)}" if r.random() < .5 else f"g{int(time.time() // 5)}", r.sample("nab", r.randint(1, 3))) for _ in range(r.choice([1, 1, 8]))]
            p = db.pipeline(transaction=False)
            for v, k, fs in ops: p.execute_command(v, f"{{tarn}}{NAME}:{k}", *(x for f in fs for x in ([f, 1] if v == "HSET" else [f])))
            for (v, k, fs), got in zip(ops, p.execute(raise_on_error=False)):
                with lock:
                    done += 1
                    if isinstance(got, Exception):
                        if "OUTCOME_UNKNOWN" in str(got): unknown.add(k)
                    else: net[k] += got if v == "HSET" else -got
    ts = [threading.Thread(target=rival, args=(i,), daemon=True) for i in range(6)]; [t.start() for t in ts]
    c.must("dataset", "grow", NAME, "--partitions", 8); c.must("erase", NAME, "other", "--only")
    c.must("push", NAME, c.rows("q.jsonl", [{"id": "other2", "n": 1, "a": None, "b": "x"}]), "--patch", "--as-of", c.cut())
    c.must("rollback", NAME)
    node = c.nodes(role="server")[0]; c.kill([node]); time.sleep(2); c.must("local", "start", "--dir", c.dir, node["name"]); time.sleep(15)
    going = False; [t.join() for t in ts]
    keys = sorted(set(net) - unknown)
    got = {k: sum(v is not None for v in (row or {}).values()) for k, row in zip(keys, values(c, NAME, *keys))}
    print(done, "commands;", len(keys), "keys judged;", len(unknown), "unknown")
    verdict([f"{k}: counts {net[k]}, has {got[k]}" for k in keys if got[k] != net[k]])
