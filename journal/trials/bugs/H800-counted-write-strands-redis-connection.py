"""An HSET, HDEL or DEL just before the log stops makes that Redis connection's reads fail until the log is back (promises 5, 49; concepts/sessions.md).

Every server stays up, and the command itself wrote nothing. CONTROL=1 sends HMSET, which takes no count.
FAULT=cut cuts the gateway's region off instead of killing the log nodes."""
import collections, random, sys, threading
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/writes"]
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from logkit import *

CUT, CONNECTIONS = os.environ.get("FAULT") == "cut", 40
struck, results = threading.Event(), []


def caller(number):
    gateway = s.nodes["east-gateway-1"]
    connection = redis.Redis(gateway["host"], gateway["port"] + 1, socket_timeout=90, single_connection_client=True, retry=Retry(NoBackoff(), 0))
    key, last = f"d:k{number}", "saved"
    while not struck.wait(random.random() / 20):
        try:
            connection.execute_command("HMSET" if CONTROL else "HSET", key, "n", 1)
            last = "saved"
        except redis.ResponseError as error:
            last = str(error).split()[0]
    try:
        connection.get(key)
        results.append((last, "read"))
    except redis.ResponseError as error:
        results.append((last, str(error).split()[0]))


with KitSite(gateways=("east", "central")).up() as s:
    s.dataset("d", 6)
    s.run("dataset", "set", "d", "--home", "central")
    callers = [threading.Thread(target=caller, args=(n,), daemon=True) for n in range(CONNECTIONS)]
    for thread in callers:
        thread.start()
    time.sleep(12)
    if CUT:
        s.cut_region("east")
    else:
        for pid in [s.pid(name) for name in s.names(role="log")]:
            os.kill(pid, signal.SIGKILL)
    struck.set()
    for thread in callers:
        thread.join()
    setup(len(results) == CONNECTIONS and s.get("east", "d", "k0")[0] == 200, "a connection broke, or a read without a session fails")
    failed = sum(read != "read" for _, read in results)
    seen = f"{failed} of {CONNECTIONS} connections can't read; (last write, next GET): {dict(collections.Counter(results))}"
    try:
        redis.Redis(s.nodes["east-gateway-1"]["host"], s.port + 1, socket_timeout=90).mget([f"d:k{n}" for n in range(CONNECTIONS)])
        newcomer = "reads"
    except redis.ResponseError as error:
        newcomer = "gets " + str(error).split()[0]
    seen += f"; a new connection {newcomer}"
    require(not failed and newcomer == "reads", "BUG: " + seen)
    print("ok:", seen)
