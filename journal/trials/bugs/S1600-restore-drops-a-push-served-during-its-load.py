"""The nightly push begins after a restore has announced its cut, is served, and exits with 0. The restore then replaces it without a word, and
gives up its version, so that no rollback brings it back. The frozen restore stands for a long load.

CONTROL=1 runs the push after the restore, which refuses it aloud."""
from cures_kit import *

with One() as c:
    c.create({"n": "long"}, "--partitions", 2)
    c.must("push", NAME, c.rows("1.jsonl", [{"id": f"k{i}", "n": 1} for i in range(50_000)]), "--as-of", moment(86_400))
    c.must("write", NAME, c.rows("w.jsonl", [{"id": "sum", "n": 1}]), "--add", "n", "--feed", "hourly", "--run", 1)
    c.must("export", NAME, backup := c.scratch / "a.backup")
    time.sleep(2)
    midnight = moment()
    time.sleep(2)
    night = c.rows("2.jsonl", [{"id": f"k{i}", "n": 2} for i in range(50_000)])
    restore = c.frozen_restore(NAME, backup)
    if CONTROL:
        restored = c.thaw(restore)
    pushed = c.show("push", NAME, night, "--as-of", midnight, "--id", "night-2")
    if not CONTROL:
        print("k0 reads", c.read("k0"))
        restored = c.thaw(restore)
    print("k0 reads", now := c.read("k0"))
    c.show("versions", NAME)
    c.show("rollback", NAME)
    verdict([f"the push and the restore both exited with 0, and the push, which began after the cut, is gone: {now}"] if pushed and restored and now != [2] else [])
