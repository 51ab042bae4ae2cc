"""S630 still shows for a `.backup` that 0.4.0 made with --batch. This release restores it into another dataset without a word, and
serves a key that was erased since. CONTROL=1 makes the backup with this release. ENDING=avro shows the refusal that the manual promises."""
from upgrades_kit import *

ENDING = os.environ.get("ENDING", "backup")


def test(c):
    file = c.scratch / f"batch.{ENDING}"
    make(c, "d"), make(c, "copy")
    push(c, "d", 1)
    c.run("export", "d", file, "--batch", 1, tarn=TARN if CONTROL else previous())
    c.run("erase", "d", "k0")
    c.show("restore" if ENDING == "backup" else "push", "copy", file)
    return fresh(c, "copy") is not None and "the erased key k0 is served again"


main(test)
