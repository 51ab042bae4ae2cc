#!/usr/bin/env python3
"""On a secure cluster, a backup or Avro export that a job's user pushes forgets where it is from, if that dataset has no erasure yet. A key
that is erased while the push is held is then served for good, even if an admin activates it (promise 122).

CONTROL=1 pushes as the admin. FILE=out.backup pushes a backup."""
from operator_kit import *

A, B, FILE = f"members{TAG}", f"copy{TAG}", os.environ.get("FILE", "out.avro")
with Ops(secure=True) as c:
    for name in A, B:
        c.create(name, {"n": "long"}, "--partitions", 2, key=(TAG,))
    c.run("security", "user", TAG, "--read", A, "--write", B)
    c.run("push", A, c.rows({TAG: f"k{i}", "n": i} for i in range(100)))
    c.run("export", A, FILE)
    c.run("push", B, FILE, "--hold", "--user", "admin" if CONTROL else TAG)
    c.run("erase", A, "k7", "--only")
    c.tell("activate", B)
    source, copy = c.fresh(A, "k7")[0], c.fresh(B, "k7")[0]
    setup(source is None, "the source has the key")
verdict([f"k7 was erased in the exported dataset before the activation, and the copy serves {copy}"] if copy else [])
