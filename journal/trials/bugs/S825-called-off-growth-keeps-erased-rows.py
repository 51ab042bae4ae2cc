"""A growth that is called off leaves its new partitions on the disks, so an erased row is never purged (promises 143, 120 and 62).

CONTROL=1 lets the growth end."""
import datetime, re, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


import threading
with Plain(servers=1) as c:
    secret = f"SECRET-{NAME}"
    c.create({"s": "string"}, "--partitions", 1, "--purge-within", "30s", "--retire-after", "2s")
    c.push([{"id": "a", "s": secret}, {"id": "b", "s": "other"}])
    folders = [pathlib.Path(n["dir"]) for n in c.nodes(role="server")]

    def holders():
        found = subprocess.run(["grep", "-rlas", secret, *folders], capture_output=True, text=True).stdout.split()
        return [os.path.relpath(f, c.dir) for f in found]
    setup(holders(), "the value isn't stored in the clear")
    growing = threading.Thread(target=lambda: print("grow:", c.call("grow", partitions=2)))
    growing.start()
    if not CONTROL:
        end = time.time() + 30
        while not any("-1/base-" in f for f in holders()) and time.time() < end:
            pass
        status, answer = c.call("grow", partitions=1)
        setup(status == 200, f"too late to call it off: {answer}")
    growing.join()
    status, erased = c.call("erase", keys=["a"])
    setup(status == 200, erased)
    until(lambda: not holders() or time.sleep(3), 150)
    print(said(c.run("erase", NAME, "--status", 1, check=False)))
    verdict([f"five times --purge-within later, the value is in {f}" for f in holders()])
