"""A topic has just grown when a new feed starts on its backlog, and the producers resume a moment later. The feed keeps its first, empty
look at the new partition, so old messages overwrite newer ones and deleted keys are back (W647 again).

CONTROL=1 resumes the producers before the feed starts. A feed that stops and names the growth passes."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
from source import Source, values
from plain import *

KEYS = 400_000
with Plain(servers=1) as c, Source() as k:
    c.create({"n": "long"}, "--partitions", 2)
    k.do("create", "members", 1)
    k.send("members", ((f"k{i}", {"id": f"k{i}", "n": 1}) for i in range(KEYS)))
    k.do("grow", "members", 2)
    time.sleep(2)
    changed = {f"k{KEYS - 1 - i}": {"n": 2} if i % 2 else None for i in range(int(os.environ.get("CHANGED", 10)))}

    def resume():
        k.do("begin")  # This starts a second producer, which knows the new count.
        k.send("members", [(key, row and {"id": key, **row}) for key, row in changed.items()])
        k.do("commit")
        k.send("members", [(None, {"id": "end", "n": 1})], 0)

    if CONTROL:
        resume()
    feed = subprocess.Popen([TARN, "ingest", NAME, "--brokers", k.address, "--topic", "members"], env=c.env,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        if not CONTROL:
            setup(until(lambda: feed.poll() is not None or c.get("k0")["values"][0], 90), "the feed didn't start")
            resume()
        setup(until(lambda: feed.poll() is not None or c.get("end")["values"][0], 200), "the feed didn't catch up")
        time.sleep(5)
        code = feed.poll()
    finally:
        feed.terminate()
    print("ingest:", code, (said := feed.communicate()[0])[:400])
    if code is not None:
        setup("--grown-at" in said, "the feed failed")
        verdict([])
    wrong = [key for key, row in zip(changed, values(c, NAME, *changed)) if row != changed[key]]
    verdict([f"the feed runs on, and {len(wrong)} of {len(changed)} changed keys have their old row, {sum(not changed[w] for w in wrong)} of them deleted ones"] if wrong else [])
