"""A key's puts are the dictionaries of spans, before and after its erasure, while other puts go on. Once it is purged, no file may have the key,
and the other rows must be whole on servers that are rebuilt from the log. A user with only the erase right erases it."""
import random, sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

PROSE, SECRET = " ".join(f"feature_{n:x}={n % 97}" for n in random.Random(1).sample(range(1 << 24), 900)), "the-erased-member"


class Secure(One):
    def up(self):
        self.must("local", "up", "--dir", self.dir, "--regions", 1, "--port", self.port, "--secure")


with Secure() as c:
    rows = {}

    def write(*first):
        more = {f"k{len(rows) + n}": f"{len(rows) + n}{PROSE}" for n in range(8)}
        c.run("write", NAME, c.rows("rows.jsonl", [{"id": key, "text": text} for key, text in (dict.fromkeys(first, PROSE) | more).items()]))
        rows.update(more)

    def holders():
        return subprocess.run(["grep", "-rlF", SECRET, c.dir / "data", c.dir / "logs"], text=True, capture_output=True).stdout.split()

    c.create({"text": "string"}, "--partitions", 1, "--purge-within", "20s", "--checkpoint", "4s")
    c.must("security", "user", "privacy", "--erase", NAME)
    write(SECRET)
    setup(holders(), "no file has the key")
    setup(until(lambda: c.show("erase", NAME, SECRET, "--user", "privacy"), 20), "no erasure")
    bugs = [f"the right to erase allows {words[0]}" for words in (("get", NAME, "k0"), ("write", NAME, c.scratch / "rows.jsonl"), ("rollback", NAME))
            if c.show(*words, "--user", "privacy") or "right" not in c.said]
    write(SECRET)
    setup(until(lambda: write() or c.json("erase", NAME, "--status", 1, "--user", "privacy")["purged"], 240), "no purge")
    bugs += [f"it is purged, but {file} has the key" for file in holders()]
    write()
    c.kill(servers := c.nodes(role="server"))
    time.sleep(1)
    c.wipe(servers)
    c.up()
    read = lambda: json.loads(c.run("get", NAME, SECRET, *rows, "--json", check=False).stdout).get("values")
    if not until(lambda: read() == [None] + [{"text": text} for text in rows.values()], 60):
        bugs.append("the rebuilt server lacks rows")
    print(len(rows), "rows")
    verdict(bugs)
