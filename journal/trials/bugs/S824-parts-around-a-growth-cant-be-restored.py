"""The parts of a backup all exit with 0, but no command restores them if a growth ended between two (promises 155, 144 and 145).

FORMAT=avro is a variant. CONTROL=1 makes both parts after the growth has ended. SLOW=1 waits out the default 10 minutes."""
import datetime, re, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c:
    ending = os.environ.get("FORMAT", "backup")
    c.create({"n": "long"}, "--partitions", 2)
    keys = [f"k{i}" for i in range(40)]
    c.push([{"id": k, "n": 1} for k in keys])
    c.write(*[{"key": k, "add": {"n": 5}} for k in keys])
    print(said(c.run("dataset", "grow", NAME, "--partitions", 4)))
    parts = [c.scratch / f"m-{i}-of-2.{ending}" for i in (1, 2)]

    def export(i):
        print(said(c.run("export", NAME, parts[i - 1], "--part", f"{i}/2", "--of-version", 1)))

    def ended():
        (c.scratch / "saved.txt").unlink(missing_ok=True)
        c.run("dataset", "save", c.scratch / "saved.txt", NAME)
        return "doublings" in (c.scratch / "saved.txt").read_text()
    if not CONTROL:
        export(1)
    if not os.environ.get("SLOW"):
        c.run("dataset", "set", NAME, "--retire-after", "1s")
    time.sleep(620 if os.environ.get("SLOW") else 5)
    setup(until(ended, 120), "the growth didn't end")
    if CONTROL:
        export(1)
    export(2)
    c.run("dataset", "delete", NAME, "--confirm")
    c.run("dataset", "restore", c.scratch / "saved.txt")
    for command in ("restore", "push")[ending == "avro":]:
        done = c.run(command, NAME, *parts, "--confirm", check=False)
        print(command, said(done))
        if done.returncode == 0:
            break
    right = c.get(*keys)["values"].count({"n": 6})
    verdict([] if right == 40 else [f"{right} of 40 rows came back"])
