"""`tarn export` of 0.4.0 backs up a version that was restored from a patched version's backup. The file claims the full push's event
time for every key, so after its restore a late event counts twice. CONTROL=1 exports with this release."""
from upgrades_kit import *


def test(c):
    first, second = patched_backup(c), c.scratch / "second.backup"
    c.run("restore", "d", first, "--confirm")
    done = c.show("export", "d", second, tarn=TARN if CONTROL else previous())
    if done.returncode and not CONTROL and "0.4.0" in done.stderr:
        return None
    c.run("restore", "d", second, "--confirm")
    say("the late event:", c.post("d", "write", {"writes": [LATE]}))
    n = fresh(c, "d")
    return n != 6 and f"k0 had the event at 6, and now reads {n}"


main(test)
