"""Release 0.4.0 pushes good rows and then bad ones. After the upgrade the bad push is repeated. If the input has an erased key, or is
compressed, that evicts the good push, and a rollback serves the bad rows. CONTROL=1 does it all on this release, and OLD=1 on 0.4.0."""
from upgrades_kit import *


def test(c):
    options = {"erased": [], "compressed": ["--compress"]}
    for name, how in options.items():
        make(c, name)
        push(c, name, 1, *how)
        if name == "erased":
            c.run("erase", name, "k4")
        push(c, name, 2, *how)
    if not CONTROL and not os.environ.get("OLD"):
        upgrade(c, rolling=False)
    for name, how in options.items():
        push(c, name, 2, *how)
        c.show("rollback", name)
    bad = [name for name in options if fresh(c, name) != 1]
    return bad and f"after the rollback, {bad} serve the bad rows, and the good push is gone"


main(test, old=not CONTROL)
