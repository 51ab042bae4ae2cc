"""A feed changes its consumer group from a to b, and is restored. b goes on exactly. At any later time a new group without offsets
takes over a's stale feed, and counts everything since a stopped again. CONTROL=1 leaves out the restore: the new group is refused."""
from restores_kit import *

with Plain(servers=1) as c, Source() as kafka:
    t = Case(c, kafka)
    t.send(10)
    setup(t.ingest("a"), "no feed")
    t.move("b", 10)
    t.send(20)
    setup(t.ingest("b"), "no second group")
    if not CONTROL:
        t.restore(t.backup())
    t.send(5)
    setup(t.ingest("b") and t.row()["views"] == 35, "wrong before the trigger")
    if os.environ.get("MOVE"):
        t.move("c", 35)
    t.ingest("c")
    seen = t.row()["views"]
    verdict([f"35 additions of 1 read {seen}"] if seen != 35 else [])
