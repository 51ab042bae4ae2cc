"""A push as of now is refused if a checkpoint came after its file was written, though nothing was written since. The advised time is
refused too.

The checkpoint's age and the retirement are shortened. CONTROL=1 leaves them alone.
WAY=write saves a write after the file, and follows the second refusal's advice too, which hides that write."""
import datetime
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
from source import Source, values
from plain import *


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 2)
    c.run("write", NAME, c.file("write.jsonl", '{"id": "a", "n": 2}\n'))
    time.sleep(3)
    dump = c.file("dump.jsonl", '{"id": "a", "n": 2}\n')
    written = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    if late := os.environ.get("WAY") == "write":
        c.run("write", NAME, c.file("write.jsonl", '{"id": "a", "n": 3}\n'))
    if not CONTROL:
        time.sleep(3)
        c.run("dataset", "set", NAME, "--checkpoint", "4s", "--retire-after", "1s")
        time.sleep(45)
        c.run("dataset", "set", NAME, "--checkpoint", "1h")
        time.sleep(8)
    print("now:", said(done := c.run("push", NAME, dump, "--as-of", "now", check=False)))
    if done.returncode:
        print("as advised:", said(again := c.run("push", NAME, dump, "--as-of", written, check=False)))
        if late and "Give a later --as-of" in again.stderr:
            later = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
            print("as advised:", said(c.run("push", NAME, dump, "--as-of", later, check=False)))
    if late:
        verdict([] if (rows := values(c, NAME, "a")) == [{"n": 3}] else [f"the saved write of 3 is hidden: {rows}"])
    verdict(["a push that has every saved write was refused"] if done.returncode else [])
