"""While a count at west waits for its paused server, east writes the key. Each case allows the counts of every order.
CONTROL=1 sends the counted command after the others."""
from plain import *
import concurrent.futures, redis, urllib.parse
with Plain(servers=1) as c, concurrent.futures.ThreadPoolExecutor(1) as threads:
    schema = {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "must", "type": "long"},
        {"name": "a", "type": ["long", "null"], "default": 7}, {"name": "b", "type": ["null", "long"], "default": None}]}
    c.run("dataset", "create", NAME, "--key", "id", "--schema", c.file("r.avsc", json.dumps(schema)), "--partitions", 1)
    east, west = (redis.Redis("127.0.0.1", urllib.parse.urlparse(c.urls[r]).port + 1, socket_timeout=40) for r in ("east", "west"))
    for r in [east, west] * 10: r.hset(f"{NAME}:warm", "must", 1); r.hdel(f"{NAME}:warm", "a")
    server, wrong = c.nodes(role="server", region="west"), []
    def race(counted, others):
        if CONTROL:
            return [east.execute_command(*w) for w in others], west.execute_command(*counted)
        c.pause(server); mine = threads.submit(west.execute_command, *counted); time.sleep(.15)
        theirs = [east.execute_command(*w) for w in others]
        c.resume(); result = theirs, mine.result(); time.sleep(1)
        return result
    for n in range(5):
        k = f"{NAME}:default{n}"
        theirs, mine = race(("HDEL", k, "a"), [("HDEL", k, "a"), ("HMSET", k, "must", 1)])
        if theirs[0] + mine + west.hdel(k, "a") != 1: wrong.append(f"{k}: the default was cleared, and no HDEL counted it")
        k = f"{NAME}:unfinished{n}"
        if race(("DEL", k), [("HMSET", k, "b", 1)])[1]: wrong.append(f"{k}: DEL counted a row that no read shows")
    verdict(wrong)
