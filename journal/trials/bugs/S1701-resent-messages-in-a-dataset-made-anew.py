"""S1605's steps in a dataset that is deleted and restored, as the runbook advises for a lost stream. A write and a patch come once the restore has ended.
The feeds then send the messages since the backup again, which the deleted dataset had counted before that write and that patch.

CONTROL=1 restores in place, where the dataset must refuse both until the feeds have caught up."""
from cures_kit import *

with One() as c, Source() as kafka:
    def ingest():
        c.must("ingest", NAME, "--brokers", kafka.address, "--topic", "rows", "--once", "--from-beginning")
        c.must("ingest", NAME, "--brokers", kafka.address, "--topic", "views", "--once", "--from-beginning", "--add", "n")

    def send(n):
        kafka.send("rows", [("row", {"id": "row", "n": n})])
        kafka.send("views", [("sum", {"id": "sum", "n": 1})])
        ingest()

    def write():
        status, answer = c.call("write", writes=[{"key": "row", "value": {"n": 3}}])
        print("write ->", status, answer, flush=True)
        setup(status == 200 or "caught up" in str(answer), "the write failed for another reason")
        return status == 200

    def patch():
        taken = c.show("push", NAME, c.rows("patch.jsonl", [{"id": "sum", "n": 2}]), "--patch", "--as-of", c.cut())
        setup(taken or "caught up" in c.said, "the patch failed for another reason")
        return taken

    c.create({"n": "long"}, "--partitions", 2)
    c.must("push", NAME, c.rows("night.jsonl", [{"id": f"k{i}", "n": 1} for i in range(100)]))
    for topic in "rows", "views":
        kafka.do("create", topic, 1)
    send(1)
    c.must("export", NAME, backup := c.scratch / "a.backup")
    send(2)
    if not CONTROL:
        c.must("dataset", "delete", NAME, "--confirm")
        c.create({"n": "long"}, "--partitions", 2)
    c.must("restore", NAME, backup, "--confirm")
    time.sleep(3)
    refused = [step for step in (write, patch) if not step()]
    ingest()
    for step in refused:
        setup(until(step, 30), "the dataset stays closed")
    until(lambda: c.read("row", "sum") == [3, 2], 10)
    time.sleep(3)
    verdict([f"the written and the patched key read {now}, not [3, 2]"] if (now := c.read("row", "sum")) != [3, 2] else [])
