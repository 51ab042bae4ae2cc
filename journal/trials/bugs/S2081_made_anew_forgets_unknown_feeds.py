#!/usr/bin/env python3
"""S2062 and S2061 together: a dataset from another cluster's backup is made anew from a backup of its own, and forgets that it may lack feeds.
The old run of such a feed then replaces a newer row unasked (promises 1, 227).

CONTROL=1 restores that backup without deleting the dataset."""
from operator_kit import *

A = "moved-members"
BACKUP = pathlib.Path("lab/e2e/src/test/resources/format-5/on-existing-kafka.backup").resolve()
def restore(file):
    while (done := c.tell("restore", A, file, "--confirm")).returncode:  # An earlier run of this script has left its ledger.
        setup("--leave " in done.stderr, "no restore")
        c.run("erase", A, "--take-over", done.stderr.split("--leave ")[1][:16])
    c.tell("feeds", A, "--caught-up", "events@1n3nlbloeired")
with Ops() as c:
    c.run("dataset", "restore", BACKUP)
    restore(BACKUP)
    c.run("write", A, c.rows([{"id": "p5", "n": 2, "s": "newest"}], "new.jsonl"))
    c.run("export", A, "own.backup")
    if not CONTROL:
        c.run("dataset", "delete", A, "--confirm")
        c.run("dataset", "restore", "own.backup")
    restore("own.backup")
    c.tell("write", A, c.rows([{"id": "p5", "n": 1, "s": "old run"}]), "--feed", "began-later", "--run", 1)
    row = c.fresh(A, "p5")[0]
    c.run("dataset", "delete", A, "--confirm")
verdict([f"the newer row is gone, and p5 reads {row}"] * (row["s"] != "newest"))
