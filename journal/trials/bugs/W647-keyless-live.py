"""A running feed of keyless messages that has seen many keys lets an older message overwrite a newer one, and goes on. Run it from a checkout's root.

The feed is paused for a second, so that four messages wait together. CONTROL=1 restarts it in place of the pause, and it then stops at them."""
import sys
sys.path[:0] = ["journal/trials/bugs"]
from restores_kit import *

row = lambda key, views: (None, {"id": key, "views": views, "clicks": None})
with Plain(servers=1) as c, Source() as k:
    d = Case(c, None)
    k.do("create", NAME, 2)
    start = lambda: subprocess.Popen([TARN, "ingest", NAME, "--brokers", k.address, "--topic", NAME], env=c.env)
    feed = start()
    try:
        k.send(NAME, [row("first", 0)], 0)
        setup(until(lambda: values(c, NAME, "first")[0], 90), "no feed")
        k.send(NAME, [row(f"u{i}", 0) for i in range(400_000)])
        for partition in 0, 1:
            k.send(NAME, [row(f"end{partition}", 0)], partition)
        setup(until(lambda: all(values(c, NAME, "end0", "end1")), 200), "the feed didn't catch up")
        (feed.terminate(), feed.wait()) if CONTROL else feed.send_signal(signal.SIGSTOP)
        time.sleep(1)
        for key, views, partition in ("a", 1, 0), ("b", 1, 1), ("a", 2, 1), ("b", 2, 0):
            k.send(NAME, [row(key, views)], partition)
        feed = start() if CONTROL else feed
        feed.send_signal(signal.SIGCONT)
        until(lambda: feed.poll() is not None, 25)
        rows = values(c, NAME, "a", "b")
        print("the feed's exit code:", feed.poll(), rows)
        verdict([f"the feed goes on, and a and b, both last sent as 2, read {rows}"] if feed.poll() is None and any(r and r["views"] == 1 for r in rows) else [])
    finally:
        feed.kill()
