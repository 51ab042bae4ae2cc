"""An erasure is purged by a rewrite, in a dataset without streamed writes. After its first write, of another key, a patch stores the erased row, and the status still says purged.

CONTROL=1 leaves the streamed write out."""
import re, sys
sys.path.insert(0, "../shared/bugs/lib")
sys.path.insert(0, "../shared/bugs/recovery")
from kit import *

with Plain(servers=1) as c:
    secret = f"SECRET-{NAME}"
    rows = [{"id": "a", "s": secret}, {"id": "b", "s": "other"}]
    holders = lambda: [os.path.relpath(f, c.dir) for f in subprocess.run(["grep", "-rlas", secret, c.dir], capture_output=True, text=True).stdout.split()]
    purged = lambda: "is purged" in c.run("erase", NAME, "--status", 1).stdout
    c.create({"s": "string"}, "--partitions", 1, "--retire-after", "2s")
    c.push(rows)
    c.run("erase", NAME, "a")
    c.run("dataset", "set", NAME, "--purge-within", "20s")
    setup(until(lambda: purged() or time.sleep(4), 150), "never purged")
    c.run("dataset", "set", NAME, "--purge-within", "30d")
    setup(not holders(), "the first purge left the value")
    if not CONTROL:
        c.write({"key": "c", "value": {"s": "streamed"}})
    c.push(rows, "--patch", "--as-of", "now")
    time.sleep(10)
    said = purged()
    print("purged:", said)
    verdict([f"the status says purged, and the value is in {f}" for f in holders() if said])
