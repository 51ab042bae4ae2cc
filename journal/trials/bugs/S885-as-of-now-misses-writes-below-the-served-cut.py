"""`push --as-of now` undoes a write that was saved after its file was written, without a word, if another push came between (S610 again).

WAY=patch saves the newer value by a patch alone. CONTROL=1 has no push between. A refusal passes."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
from source import Source, values
from plain import *


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 2)
    dump = c.file("dump.jsonl", '{"id": "a", "n": 1}\n')
    time.sleep(2)
    if os.environ.get("WAY") == "patch":
        c.push([{"id": "a", "n": 1}], "--as-of", "1h")
        c.push([{"id": "a", "n": 2}], "--as-of", "now", "--patch")
    else:
        c.run("write", NAME, c.file("write.jsonl", '{"id": "a", "n": 2}\n'))
        if not CONTROL:
            c.push([{"id": "a", "n": 2}], "--as-of", "now")
    setup(values(c, NAME, "a") == [{"n": 2}], "the newer value isn't served")
    print(said(done := c.run("push", NAME, dump, "--as-of", "now", check=False)))
    [row] = values(c, NAME, "a")
    verdict([f"the push exited with {done.returncode}, and the key went back from 2 to {row['n']}"] if row != {"n": 2} else [])
