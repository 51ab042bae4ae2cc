"""Three gateways make each change at once, and only one may count it. It also times the commands.

The first argument is the folder of the testers' `plain.py`. CONTROL=1 sends all commands one by one."""
import sys
sys.path.insert(0, sys.argv[1])
from plain import *
import concurrent.futures, redis, statistics, urllib.parse

with Plain(servers=1) as c, concurrent.futures.ThreadPoolExecutor(1 if CONTROL else 3) as threads:
    c.create({"a": "long"}, "--partitions", 2)
    addresses = [urllib.parse.urlparse(url) for url in c.urls.values()]
    clients = [redis.Redis(one.hostname, one.port + 1, socket_timeout=40) for one in addresses]
    wrong, took = [], []

    def timed(client, words):
        start = time.time()
        count = client.execute_command(*words)
        took.append(time.time() - start)
        return count

    for name, group in ("at once", clients), ("alone", clients[:1]):
        took.clear()
        for key in (f"{NAME}:k{i}" for i in range(20)):
            for words in ("HSET", key, "a", 1), ("HDEL", key, "a"), ("DEL", key):
                if sum(threads.map(lambda client: timed(client, words), group)) != 1:
                    wrong.append(words)
        print(f"{name}: median {statistics.median(took) * 1000:.0f} ms, longest {max(took) * 1000:.0f} ms")
    verdict([f"{len(wrong)} of 60 changes were not counted once"] if wrong else [])
