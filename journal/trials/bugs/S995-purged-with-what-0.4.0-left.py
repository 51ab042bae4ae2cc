"""S633 and S634 still show for what 0.4.0 left. After the upgrade an erasure reads as purged, though the control log quotes one of its
keys and the stream has a later write of another. CONTROL=1 does it all on this release."""
from upgrades_kit import *


def test(c):
    make(c, "d", "--checkpoint", "2s", "--purge-within", "8s", "--retire-after", "2s")
    c.run("push", "d", c.rows("twice.jsonl", [{"id": "QUOTEDKEY", "n": 1}] * 2), check=False)
    c.write("d", {"key": "x", "value": {"n": 0}})
    c.run("erase", "d", "QUOTEDKEY", "LATERKEY")
    for n in range(25):  # Its checkpoints trim the stream, and take the failed push's place in the state's list.
        c.write("d", {"key": "x", "value": {"n": n}})
        time.sleep(2)
    c.run("dataset", "set", "d", "--checkpoint", "7d", "--purge-within", "30d")
    time.sleep(8)
    c.write("d", {"key": "LATERKEY", "value": {"n": 1}})
    time.sleep(3)
    if not CONTROL:
        upgrade(c, rolling=False)
    if not until(lambda: "is purged" in c.run("erase", "d", "--status", 1, check=False).stdout or time.sleep(5), 80):
        c.show("erase", "d", "--status", 1)
        return None
    left = {key: subprocess.run(["grep", "-rl", key, "."], cwd=c.dir / "data", capture_output=True, text=True).stdout.split()
            for key in ("QUOTEDKEY", "LATERKEY")}
    return any(left.values()) and f"the erasure reads as purged, but its keys are in {left}"


main(test, old=not CONTROL)
