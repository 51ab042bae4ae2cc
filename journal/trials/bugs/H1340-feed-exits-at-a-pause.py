"""W647: a running feed of keyless messages exits when its Kafka pauses for 20 s. Run it from a checkout's root.

CONTROL=1 gives the messages their rows' keys, so that the feed doesn't read ahead. PROGRAM is another `tarn` for the feed."""
import sys
sys.path[:0] = ["journal/trials/bugs"]
from restores_kit import *

row = lambda key: (key if CONTROL else None, {"id": key, "views": 0, "clicks": None})
with Plain(servers=1) as c, Source() as k:
    d = Case(c, None)
    k.do("create", NAME, 4)
    children = subprocess.check_output(["pgrep", "-P", str(os.getpid())], text=True).split()
    broker = next(int(p) for p in children if "kafka.Kafka" in pathlib.Path(f"/proc/{p}/cmdline").read_text())
    feed = subprocess.Popen([os.environ.get("PROGRAM", TARN), "ingest", NAME, "--brokers", k.address, "--topic", NAME], env=c.env)
    try:
        k.send(NAME, [row("first")])
        setup(until(lambda: values(c, NAME, "first")[0], 90), "no feed")
        for pause in range(1, 7):
            k.send(NAME, [row(f"u{pause}-{i}") for i in range(100_000)])
            os.kill(broker, signal.SIGSTOP)
            time.sleep(20)
            os.kill(broker, signal.SIGCONT)
            k.send(NAME, [row(f"end{pause}")])
            until(lambda: feed.poll() is not None or values(c, NAME, f"end{pause}")[0], 60)
            print("after pause", pause, "the feed's exit code is", feed.poll(), flush=True)
            if feed.poll() is not None:
                verdict([f"the feed exited at pause {pause}"])
        verdict([])
    finally:
        os.kill(broker, signal.SIGCONT)
        feed.kill()
