"""On a new key, HDEL a races HSET b, which starts the row with a's default. Then one more HDEL a runs alone.
Whatever the order, a is set once and cleared once, so the HDELs must count 1 in all. CONTROL=1 sends them one by one."""
from plain import *
import concurrent.futures, random, redis, urllib.parse
with Plain(servers=1) as c, concurrent.futures.ThreadPoolExecutor(1 if CONTROL else 12) as threads:
    schema = {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"},
        {"name": "a", "type": ["long", "null"], "default": 7}, {"name": "b", "type": ["null", "long"], "default": None}]}
    c.run("dataset", "create", NAME, "--key", "id", "--schema", c.file("r.avsc", json.dumps(schema)), "--partitions", 1)
    rs = [redis.Redis("127.0.0.1", urllib.parse.urlparse(u).port + 1, socket_timeout=40) for u in c.urls.values()]
    for r in rs * 5: r.hset(f"{NAME}:warm", "b", 1)
    def one(delay, words):
        time.sleep(0 if CONTROL else delay)
        return random.choice(rs).execute_command(*words)
    wrong, end, n = [], time.time() + int(os.environ.get("SECONDS_", 25)), 0
    while time.time() < end:
        n += 1; key = f"{NAME}:k{n}"
        plan = sorted([(random.random() * .15, ("HDEL", key, "a")) for _ in range(10)] + [(.03 + random.random() * .12, ("HMSET", key, "b", 1))])
        out = [(w[0], f.result()) for w, f in [(w, threads.submit(one, d, w)) for d, w in plan]]
        counts = [o for w, o in out if w == "HDEL"] + [rs[0].hdel(key, "a")]
        if sum(counts) != 1: wrong.append(f"{key}: {counts}")
    print(len(wrong), "of", n); verdict(wrong[:5])
