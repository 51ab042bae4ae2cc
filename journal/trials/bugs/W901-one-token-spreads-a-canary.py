"""One Redis connection with a token from the canary's region makes every connection of another region's gateway read the canary (promise 30).

CONTROL=1 leaves the token out."""
import collections, random, sys, threading
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/writes"]
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from logkit import *


def connect(region="central"):
    return redis.Redis(s.nodes[f"{region}-gateway-1"]["host"], s.port + 1, socket_timeout=90, single_connection_client=True, retry=Retry(NoBackoff(), 0))


with KitSite(gateways=("east", "central")).up() as s:
    s.create("d", rows=3)
    s.run("push", "d", "-", "--canary", "east", input="".join(f'{{"id":"p{i}","n":{i},"s":"canary"}}\n' for i in range(3)))
    seen = s.get("east", "d", "p1")[1]
    bystander, traveller = connect(), connect()
    setup(seen["values"][0]["s"] == "canary" and b"canary" not in bystander.get("d:p1"), "no trial")
    if not CONTROL:
        traveller.execute_command("TARN.SESSION", "d", seen["session"])
    traveller.get("d:p1")
    traveller.close()
    time.sleep(10)
    values = [bystander.get("d:p2")] + [connect().get("d:p2") for _ in range(19)]
    leaked = sum(b"canary" in value for value in values)
    said = f"{leaked} of 20 connections in central that had no token read the canary; HTTP there reads {s.get('central', 'd', 'p2')[1]['values']}"
    require(not leaked, "BUG: " + said)
    print("ok:", said)
