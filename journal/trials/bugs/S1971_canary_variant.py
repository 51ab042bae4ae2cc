#!/usr/bin/env python3
"""A load of an export serves a key that the exported dataset had erased before the load was served (promise 122; S601, S1126).

CASE=lines   JSON Lines, whose source erases while the push runs. The key is then served for good.
CASE=held    JSON Lines from before the source's first erasure. The source erases while the push is held, and `activate` doesn't ask.
CASE=canary  An Avro export as `push --canary`, whose source erases while the push runs.
CASE=trial   An Avro export as a canary, whose source erases during the trial.
CONTROL=1 erases just before the push instead."""
from operator_kit import *

CASE = "canary"
A, B = f"members{TAG}", f"copy{TAG}"
with Ops(regions=3) as c:
    for name in A, B:
        c.create(name, {"n": "long"}, "--partitions", 2, key=(TAG,))
    c.run("push", A, c.rows({TAG: f"k{i}", "n": i} for i in range(300_000)))
    c.run("push", B, c.rows({TAG: f"k{i}", "n": -1} for i in range(1000, 300_000)))
    if CASE != "held":
        c.run("erase", A, "k0", "--only")
    file = "out.avro" if CASE in ("canary", "trial") else "out.jsonl"
    c.run("export", A, file)
    erase = lambda: c.run("erase", A, "k7", "--only")
    if CONTROL:
        erase()
    if True:  # A short pause stands for a large input.
        push = c.spawn("push", B, file, "--canary", "east")
        said = push.stdout.read(7)
        push.send_signal(signal.SIGSTOP)
        CONTROL or erase()
        push.send_signal(signal.SIGCONT)
        say("push:", (said + push.stdout.read())[-300:], "exit", push.wait())
    elif CASE == "held":
        if c.tell("push", B, file, "--hold").returncode == 0:
            CONTROL or erase()
            c.tell("activate", B)
    elif CASE == "trial":
        c.tell("push", B, file, "--canary", "east")
        CONTROL or erase()
        time.sleep(15)
    else:  # Paused servers stand for a long load.
        c.pause(*[n["name"] for n in c.nodes(role="server", region="east")])
        push = c.spawn("push", B, file, "--canary", "east")
        time.sleep(12)
        CONTROL or erase()
        c.resume()
        say("push:", push.communicate(timeout=150)[0][-300:], "exit", push.returncode)
    source, copy = c.fresh(A, "k7")[0], c.fresh(B, "k7")[0]
    setup(source is None, "the source has the key")
verdict([f"{CASE}: k7 is erased in the exported dataset, and the load serves {copy}"] if copy else [])
