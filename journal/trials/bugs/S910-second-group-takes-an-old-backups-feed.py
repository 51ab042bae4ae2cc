"""Two groups read one topic by different rules. The second began after a backup of release 0.4.0. After a restore it starts first,
and takes the first group's feed. Both then miss messages, and exit with 0.

OLD_TARN is the `tarn` of release 0.4.0. CONTROL=1 starts the first group first."""
from restores_kit import *

with Plain(servers=1) as c, Source() as kafka:
    t, old = Case(c, kafka), os.environ["OLD_TARN"]
    views = lambda **how: t.ingest(rules=("--add", "views"), **how)
    second = lambda *more: t.ingest("second", *more, rules=("--add", "views", "--label", "second"))
    t.send(10)
    setup(views(program=old), "no feed")
    backup = t.backup(program=old)
    t.send(5)
    setup(views() and second("--from-beginning"), "no feeds")
    want = t.row()
    t.restore(backup)
    ended = [views(), second()] if CONTROL else [second(), views(), second()][1:]
    seen = t.row()
    verdict([f"{want} before the restore, and {seen} once both feeds had caught up"] if all(ended) and seen != want else [])
