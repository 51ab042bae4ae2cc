"""After a restore, `tarn ingest` stops at expired messages that the backup has, if it was once killed and their partition has been quiet since.

CONTROL=1 ends the first run with SIGTERM."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *


with Plain(servers=1) as c, Source() as k:
    ingest = "ingest", NAME, "--brokers", k.address, "--topic", "views", "--add", "n"
    c.create({"n": "long"}, "--partitions", 4)
    k.do("create", "views", 1)
    k.send("views", [("a", {"n": 1})])
    service = subprocess.Popen([TARN, *ingest], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        setup(until(lambda: values(c, NAME, "a") == [{"n": 1}], 90), "no first message")
        time.sleep(2)
        k.send("views", [("a", {"n": 1})] * 4)
        setup(until(lambda: values(c, NAME, "a") == [{"n": 5}], 30), "no later messages")
        time.sleep(3)
        service.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
        service.wait(60)
    finally:
        service.kill()
    c.run(*ingest, "--once", timeout=120)
    k.do("expire", "views", 0, 5)
    c.run(*ingest, "--once", timeout=120)
    c.run("export", NAME, c.scratch / "views.backup")
    c.run("restore", NAME, c.scratch / "views.backup", "--confirm")
    k.send("views", [("a", {"n": 1})])
    done = c.run(*ingest, "--once", check=False, timeout=120)
    print("ingest:", done.returncode, " ".join((done.stdout + done.stderr).split())[:300])
    [row] = values(c, NAME, "a")
    verdict([f"the feed doesn't go on, and 6 messages read as {row}"] if row != {"n": 6} else [])
