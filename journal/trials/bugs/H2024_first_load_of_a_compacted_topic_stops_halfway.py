"""S1901's fix stops the first load of an empty dataset from a compacted topic halfway, at holes that are older than the dataset.

CONTROL=1 leaves out --tombstones=skip. The topic has no tombstone."""
import datetime, json, re, sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/loaders"]
from events import *
from plain import *

def message(i, updated):
    return f"k{i}", {"id": f"k{i}", "plan": "x" * 200, "updated": updated, "gone": False}


with Plain(servers=1) as c, Source() as kafka:
    kafka.do("create", "members", 1, "cleanup.policy=compact", "segment.ms=500", "min.cleanable.dirty.ratio=0.01")
    kafka.send("members", [m for i in range(40000) for m in [message(i, 1)] * (i % 100 == 50) + [message(i, 2)]])

    def compacted():
        kafka.send("members", [message(0, 2)])
        time.sleep(1)
        try:
            return not any(b'"updated": 1' in file.read_bytes() for file in (kafka.dir / "data/members-0").glob("*.log"))
        except OSError:
            return False

    setup(until(compacted, 90), "Kafka did not compact the topic")
    c.create({"plan": "string", "updated": "long"}, "--partitions", 1, "--order-by", "updated")
    words = ["ingest", NAME, "--brokers", kafka.address, "--topic", "members", "--delete-if", "gone", "--once", *["--tombstones=skip"] * (not CONTROL)]
    done = c.run(*words, check=False, timeout=300)
    if advice := re.search(r"--confirm=\S+", done.stderr):
        print("with", advice.group(), "it exits with", c.run(*words, advice.group(), check=False).returncode)
    verdict([" ".join(done.stderr.split())] if done.returncode else [])
