"""W652 still shows for a group whose first rollout ran on 0.4.0: after the upgrade a plain rollback empties its datasets.
CONTROL=1 does it all on this release."""
from upgrades_kit import *


def test(c):
    make(c, "a"), make(c, "b")
    c.run("group", "create", "g", "a", "b")
    push(c, "a", 1, "--hold"), push(c, "b", 1, "--hold")
    c.run("activate", "g")
    if not CONTROL:
        upgrade(c, rolling=False)
    c.show("rollback", "g")
    return fresh(c, "a") != 1 and "a plain rollback has emptied the group's datasets"


main(test, old=not CONTROL)
