"""Correct input that 0.4.0 loaded, with right answers, is refused by the checks for W647 and W658.

CONTROL=1 leaves out the growth, Indonesia and the last delimiters."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/feeds"]
from source import Source, values
from plain import *


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c, Source() as k:
    c.create({"name": "string"}, "--partitions", 2)
    # Each row is written once, so no order can matter.
    k.do("create", "orders", 2 if CONTROL else 1)
    orders = lambda numbers: [(f"o{i}", {"id": f"o{i}", "name": "x"}) for i in numbers]
    k.send("orders", orders(range(200)))
    CONTROL or k.do("grow", "orders", 2)
    time.sleep(2)
    k.do("begin")  # This starts a second producer, which knows the new count.
    k.send("orders", orders(range(200, 400)))
    k.do("commit")
    ingest = ["ingest", NAME, "--brokers", k.address, "--topic", "orders", "--once"]
    runs = {"a grown topic of keys that are written once": c.run(*ingest, check=False, timeout=90)}
    if all(done.returncode for done in runs.values()):
        print("as advised:", said(c.run(*ingest, "--confirm=moved-keys", "--grown-at", "0,0", check=False, timeout=90)))
    push = lambda text: c.run("push", NAME, c.file("rows.csv", text), "--as-of", "now", check=False)
    rest = "".join(f"c{i},Land\n" for i in range(400))
    runs["a table of countries"] = push("id,name\nde,Germany\n" + ("" if CONTROL else "id,Indonesia\n") + rest)
    runs["rows that all end in a delimiter"] = push("id,name\n" + (rest if CONTROL else rest.replace("\n", ",\n")))
    verdict([f"{name}: {said(done)}" for name, done in runs.items() if done.returncode])
