"""With --order-by and --ttl, a backup has a row that was deleted later. Once it is pushed and that row has expired, sound checkpoints are refused for good.

CONTROL=1 deletes another key."""
import sys
sys.path[:0] = ["../shared/bugs/lib"]
from plain import *

TTL = 22
with Plain(servers=1) as c:
    def stream(seconds, checkpoint):
        c.run("dataset", "set", NAME, "--checkpoint", checkpoint)
        end = time.time() + seconds
        while time.time() < end:
            c.write({"key": "other", "value": {"t": 1}})
            time.sleep(.5)

    c.create({"t": "long"}, "--partitions", 1, "--order-by", "t", "--ttl", f"{TTL}s")
    c.push([{"id": "z", "t": 1}])
    c.write({"key": "a", "value": {"t": 5}})
    setup("2 rows" in c.run("export", NAME, backup := c.scratch / "a.backup").stdout, "the row expired too soon")
    c.write({"key": "b" if CONTROL else "a", "delete": True, "at": 9})
    c.run("push", NAME, backup, "--as-of", c.run("cut", NAME, "--valid-for", "15s").stdout.strip())
    stream(28, "2s")
    # As with the default age, the next checkpoint's cut is past the moment at which the last one was written.
    stream(TTL + 8, "1h")
    stream(28, "2s")
    print(c.run("versions", NAME).stdout, c.run("verify", NAME).stdout)
    found = sorted(line for log in (c.dir / "logs").glob("*server*") for line in log.read_text().splitlines()
                   if NAME in line and "reads otherwise" in line)
    verdict([f"{len(found)} false alarms", found[0], found[-1]] if found else [])
