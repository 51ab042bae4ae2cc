"""After an upgrade, a restore stops waiting for a feed of files at its first run, so the later missing runs undo newer saved writes (promises 1, 227).

Release 0.5.0 writes run 1, a backup is made, and it writes runs 2 and 3. The cluster is upgraded with a full stop, and the backup is
restored. The operator sends the missing runs again, oldest first, while an application retries a write of its own.
It needs TARN_PREVIOUS_RELEASE, and the kit of the script that it stands in for on the PYTHONPATH. CONTROL=1 does it all on this release."""
from kit import *

old = TARN if CONTROL else previous()
with Site(tarn=old) as c:
    c.create("members", {"s": "string"}, "--partitions", 1)
    files = {run: c.rows([{"id": "k", "s": f"run {run}"}], f"{run}.jsonl") for run in (1, 2, 3)}
    feed = lambda run, **how: c.run("write", "members", files[run], "--feed", "daily", "--run", run, **how)
    feed(1)
    c.run("export", "members", "monday.backup")
    feed(2)
    feed(3)
    if not CONTROL:
        names = [node["name"] for node in c.nodes()]
        c.stop(*names, how=signal.SIGTERM)
        c.tarn = TARN
        c.start(*names)
        setup(until(lambda: c.log_lines("has gone on to format 6") or c.log_lines("has gone on to format 7"), 120), "the cluster stays in format 5")
    say("restore:", brief(c.run("restore", "members", "monday.backup", "--confirm")))
    saved = False
    for run in 2, 3:
        say(f"run {run}:", brief(done := feed(run, check=False)))
        setup(done.returncode == 0, "a missing run was refused")
        if not saved:
            status, answer = c.call("members", "write", writes=[{"key": "k", "value": {"s": "newest"}}])
            say("the application's write:", status, answer)
            saved = status == 200
    if not saved:
        c.run("feeds", "members", "--caught-up", "daily")
        c.write("members", {"key": "k", "value": {"s": "newest"}})
    time.sleep(3)
    value = c.get("members", "k")[0]
    verdict([] if value == {"s": "newest"} else [f"the write was saved while run 3 was still missing, and the key now reads {value}"])
