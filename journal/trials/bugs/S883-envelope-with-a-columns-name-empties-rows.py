"""Following `ingest`'s advice on Maxwell's envelopes turns rows into nulls, if the dataset has a column named as one of the envelope's
fields, such as `type` or `ts` (S613 again).

WAY=cloudevents sends CloudEvents. CONTROL=1 names the column `kind`. A feed that stops passes."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
import source
from source import Source, values
from plain import *

with Plain(servers=1) as c, Source() as k:
    column = "kind" if CONTROL else "type"
    c.create({"n": "long", "city": "string", column: "string"}, "--partitions", 2)
    row = {"id": "a", "n": 1, "city": "Oslo", column: "premium"}
    k.do("create", "members", 1)
    k.send("members", [("a", row)])
    command = ["ingest", NAME, "--brokers", k.address, "--topic", "members", "--once"]
    c.run(*command)
    envelope = ({"specversion": "1.0", "id": "event-17", "source": "/crm", "type": "member.updated"} if os.environ.get("WAY") == "cloudevents"
                else {"database": "crm", "table": "members", "type": "update", "ts": 1799485000, "xid": 7, "commit": True, "old": {"n": 1}})
    k.send("members", [("a", {**envelope, "data": {**row, "n": 2}})])
    while (done := c.run(*command, check=False)).returncode:
        print("refused:", " ".join(done.stderr.split())[:330])
        advised = [flag for flag in ("--ignore-unknown", "--replace") if flag in done.stderr and flag not in command]
        if not advised:
            verdict([])
        command.append(advised[0])
    rows = values(c, NAME, "a", "event-17")
    verdict([f"with {command[7:]} ingest exited with 0, and the keys a and event-17 read {rows}"] if rows[0]["n"] != 2 else [])
