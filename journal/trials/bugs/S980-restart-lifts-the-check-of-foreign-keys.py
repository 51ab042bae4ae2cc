"""`tarn ingest` stops at a tombstone whose Kafka key is not the row's key. Started again unchanged, it drops that delete, and exits with 0.

The topic's keys are member:ID, its values have the column id, and the tombstone's partition has no value within 500 messages.
CONTROL=1 puts a value there, and the feed stops again."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *


with Plain(servers=1) as c, Source() as k:
    ingest = "ingest", NAME, "--brokers", k.address, "--topic", "members"
    c.create({"n": "long"}, "--partitions", 2)
    c.push([{"id": key, "n": 1} for key in "abc"])
    k.do("create", "members", 2)
    k.send("members", [("member:a", {"id": "a", "n": 2})], partition=0)
    if CONTROL:
        k.send("members", [("member:c", {"id": "c", "n": 2})], partition=1)
    service = subprocess.Popen([TARN, *ingest], env=c.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        setup(until(lambda: values(c, NAME, "a") == [{"n": 2}], 90), "no first message")
        k.send("members", [("member:b", None)], partition=1)
        print("first run:", " ".join(service.communicate(timeout=60)[0].split())[:300])
    finally:
        service.kill()
    done = c.run(*ingest, "--once", check=False, timeout=120)
    print("restart:", done.returncode, " ".join((done.stdout + done.stderr).split())[:300])
    [row] = values(c, NAME, "b")
    verdict([f"the restart exited with 0, and the deleted key reads {row}"] if done.returncode == 0 and row else [])
