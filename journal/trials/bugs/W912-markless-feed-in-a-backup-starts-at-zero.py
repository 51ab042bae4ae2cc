"""A backup has a feed without marks, and a restore takes that to mean that the rows have nothing of the topic.

MODE=again (the default): W640's steps, with a backup right after the restore, which is restored later.
MODE=refused: the rows were pushed, and an `ingest` was rightly refused before the backup. After the restore it is not.
MODE=idle: the rows were pushed, the group was set to their end, and `ingest` found nothing new. Another push came before the backup.
CONTROL=1 leaves out the early `ingest`."""
from restores_kit import *

with Plain(servers=1) as c, Source() as kafka:
    t = Case(c, kafka)
    t.send(10)
    if os.environ.get("MODE") == "refused":
        setup(t.push(10), "no push")
        setup(CONTROL or not t.ingest(), "not refused")
        second = t.backup()
    elif os.environ.get("MODE") == "idle":
        setup(t.push(10), "no push")
        t.move("g", 10)
        setup(CONTROL or t.ingest("g"), "no feed")
        setup(all(t.push(10) for _ in range(3)), "no push")
        second = t.backup()
    else:
        setup(t.ingest(), "no feed")
        first = t.backup()
        t.recreate(first)
        CONTROL or t.ingest()
        t.restore(first)
        second = t.backup("b")
        setup(t.row()["views"] == 10, "wrong before the trigger")
    t.restore(second)
    t.ingest()
    seen = t.row()["views"]
    verdict([f"10 additions of 1 read {seen}"] if seen != 10 else [])
