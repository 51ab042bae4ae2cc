"""A CSV file that is cut within its last cell goes live as a patch, though the served push and patch ended their lines (W662 again).

WAY=parts patches with a folder that lacks its last part and its _SUCCESS. WAY=restore makes a full push after a restore.
CONTROL=1 makes a full push with no restore. A refusal passes."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
from source import Source, values
from plain import *


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


WAY = os.environ.get("WAY", "patch")
with Plain(servers=1) as c:
    c.create({"cents": "long"}, "--partitions", 1)
    table = lambda cents, keys=range(1000): "id,cents\n" + "".join(f"k{i},{cents}\n" for i in keys)

    def output(name, cents, whole):
        if WAY != "parts":
            return c.file(name + ".csv", table(cents) if whole else table(cents)[:-4])
        (c.scratch / name).mkdir()
        c.file(name + "/part-00000.csv", table(cents, range(600)))
        if whole:
            c.file(name + "/part-00001.csv", table(cents, range(600, 1000)))
            c.file(name + "/_SUCCESS", "")
        return c.scratch / name

    options = ["--as-of", "now"] + ([] if CONTROL or WAY == "restore" else ["--patch"])
    c.run("push", NAME, output("first", 10000, True), "--as-of", "now")
    c.run("push", NAME, output("second", 20000, True), *options)
    if WAY == "restore" and not CONTROL:
        c.run("export", NAME, c.scratch / "e.backup")
        c.run("restore", NAME, c.scratch / "e.backup", "--confirm")
    print(said(done := c.run("push", NAME, output("third", 30000, False), *options, check=False)))
    verdict([] if done.returncode else [f"the cut input went live, and k999 reads {values(c, NAME, 'k999')[0]} in place of 30000"])
