"""With the controllers frozen, a plain put to an ordered dataset fails, if only a feed has written to it so far.

CONTROL=1 makes the first write without a feed."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
from source import Source, values
from plain import *


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c:
    schema = {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "at", "type": "long"}]}
    c.run("dataset", "create", NAME, "--key", "id", "--schema", c.file("r.avsc", json.dumps(schema)), "--order-by", "at", "--partitions", 2)
    c.run("write", NAME, c.file("w.jsonl", '{"id": "a", "at": 1}\n'), *([] if CONTROL else ["--feed", "hourly"]))
    setup(values(c, NAME, "a") == [{"at": 1}], "no first row")
    c.pause(c.nodes(role="controller"))
    status, answer = c.call("write", writes=[{"key": "a", "value": {"at": 2}}])
    c.resume()
    verdict([] if status == 200 else [f"the put failed with {status}: {answer}"])
