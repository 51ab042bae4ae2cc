"""A patch of an old file still replaces newer rows without a word (S885 again). Run it from a checkout's root.

WAY=plain gives no --as-of. WAY=cut has a newer full push as of a `tarn cut`. WAY=held has the newer patch not yet served when the old one begins.
CONTROL=1 uses --as-of now and serves the newer one first, and the old patch is refused."""
import sys
sys.path[:0] = ["journal/trials/bugs"]
from restores_kit import *

bugs, NOW = [], ("--as-of", "now")
with Plain(servers=1) as c:
    for way in os.environ.get("WAY", "plain cut held").split():
        d = Case(c, None, NAME + way)
        setup(d.push(1), "no push")
        if way == "cut":
            setup(c.gateway("east").post(d.name, "write", {"writes": [{"key": "other", "add": {"views": 1}}]})[0] == 200, "no write")
        old = c.file("old.jsonl", json.dumps({"id": "k", "views": 2, "clicks": None}) + "\n")
        time.sleep(3)
        if way == "held" and not CONTROL:
            new = c.file("new.jsonl", json.dumps({"id": "k", "views": 3, "clicks": None}) + "\n")
            for done in [d.run("push", d.name, file, "--patch", "--hold", "--json", *NOW) for file in (new, old)]:
                if done.returncode == 0:
                    d.run("activate", d.name, "--push", json.loads(done.stdout)["push"])
        else:
            age = () if way == "plain" and not CONTROL else NOW
            newer = ("--patch", *age) if way != "cut" else NOW if CONTROL else ("--as-of", c.run("cut", d.name).stdout.strip())
            setup(d.push(3, *newer), "no newer push")
            d.run("push", d.name, old, "--patch", *age)
        if d.row()["views"] != 3:
            bugs.append(f"{way}: the old file's row replaced the newer one")
    verdict(bugs)
