"""An erased key is written again, a push is as of a cut before that write, and the dataset grows. The status then says purged while the write is on the disks.

CONTROL=1 leaves the growth out."""
import re, sys
sys.path.insert(0, "../shared/bugs/lib")
sys.path.insert(0, "../shared/bugs/recovery")
from kit import *

with Plain(servers=1) as c:
    secret = f"SECRET-{NAME}"
    holders = lambda: [os.path.relpath(f, c.dir) for f in subprocess.run(["grep", "-rlas", secret, c.dir], capture_output=True, text=True).stdout.split()]
    c.create({"s": "string"}, "--partitions", 1, "--retire-after", "2s")
    c.write({"key": "b", "value": {"s": "other"}})
    c.run("erase", NAME, "a")
    time.sleep(12)
    cut = c.json("cut", NAME)["cut"]
    c.write({"key": "a", "value": {"s": secret}})
    c.push([{"id": "b", "s": "other"}], "--as-of", cut)
    setup(until(lambda: "a trim of the stream" not in c.run("erase", NAME, "--status", 1).stdout or time.sleep(3), 60), "no trim")
    show(c, "erase", NAME, "--status", 1)
    if not CONTROL:
        setup(c.call("grow", partitions=2)[0] == 200, "no growth")
    said = until(lambda: "is purged" in c.run("erase", NAME, "--status", 1).stdout or time.sleep(5), 50)
    show(c, "erase", NAME, "--status", 1)
    verdict([f"the status says purged, and the value is in {f}" for f in holders() if said])
