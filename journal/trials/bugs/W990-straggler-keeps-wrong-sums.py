"""A server of 0.4.0 is frozen for 30 s during the upgrade, so the cluster goes on to format 5. It runs on, folds a restored backup's
stream by the old rules, and keeps those deltas when it is upgraded. It then serves a wrong sum for good.

CONTROL=1 upgrades that server before the restore."""
from upgrades_kit import *

SLOW = "west-server-1"


def test(c):
    backup = patched_backup(c)
    c.pause(SLOW)
    slow = c.nodes.pop(SLOW)
    upgrade(c)
    c.nodes[SLOW] = slow
    c.resume(SLOW)

    def upgrade_it():
        c.stop(SLOW)
        c.start(SLOW)
        until(lambda: c.ready(SLOW), 120, "ready " + SLOW)

    if CONTROL:
        upgrade_it()
    backup.unlink()
    c.run("export", "d", backup)
    c.show("restore", "d", backup, "--confirm")
    c.write("d", LATE)
    time.sleep(15)
    if not CONTROL:
        upgrade_it()
    time.sleep(10)
    sums = {region: fresh(c, "d", region) for region in ("east", "west")}
    verified = c.show("verify", "d")
    return (set(sums.values()) != {6} or "differs" in verified.stdout + verified.stderr) and f"all nodes run this release, k0 should be 6, and it is {sums}"


main(test, old=True, gateways=("east", "west"))
