"""W640 still shows if the restore ran on 0.4.0. A dataset is restored from the backup of a twin that reads the same topic, the cluster
is upgraded, and this release's `ingest` counts the backup's messages again. CONTROL=1 does it all on this release."""
from upgrades_kit import *
sys.path.insert(0, "../shared/bugs/recovery")
from source import Source


def test(c):
    with Source(c.port + 30) as kafka:
        ingest = lambda name: ["ingest", name, "--brokers", kafka.address, "--topic", "t", "--add", "n", "--once"]
        kafka.do("create", "t", 1)
        kafka.send("t", [("k0", {"id": "k0", "n": 1})] * 5)
        for name in "d", "twin":
            make(c, name)
            c.run(*ingest(name))
        c.run("export", "d", c.scratch / "d.backup")
        c.show("restore", "twin", c.scratch / "d.backup", "--confirm")
        if not CONTROL:
            upgrade(c, rolling=False)
        c.show(*ingest("twin"))
        n = fresh(c, "twin")
        return n != 5 and f"k0 had 5 messages that add 1, and reads {n}"


main(test, old=not CONTROL)
