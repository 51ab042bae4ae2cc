"""A running `ingest --merge` that is caught up stops at the first commit marker of a compacted topic, though nothing was compacted.

The topic has Kafka's defaults, so its only segment is the active one, which is never cleaned. CONTROL=1 sends without transactions."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
import source
from source import Source, values
from plain import *

with Plain(servers=1) as c, Source() as k:
    c.create({"n": "long", "city": "string"}, "--partitions", 2)
    k.do("create", "members", 1, "cleanup.policy=compact")
    k.send("members", [("first", {"id": "first", "n": 1})])
    feed = subprocess.Popen([TARN, "ingest", NAME, "--brokers", k.address, "--topic", "members", "--merge"], env=c.env,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        setup(until(lambda: values(c, NAME, "first")[0], 90), "the feed didn't start")
        for key in "abc":
            CONTROL or k.do("begin")
            k.send("members", [(key, {"id": key, "n": 1})])
            CONTROL or k.do("commit")
        until(lambda: feed.poll() is not None or all(values(c, NAME, *"abc")), 30)
        code = feed.poll()
    finally:
        feed.terminate()
    print(feed.communicate()[0])
    verdict([f"the feed exited with {code}, and the keys read {values(c, NAME, *'abc')}"] if code is not None else [])
