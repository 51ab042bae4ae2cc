"""A region whose servers are down while a growth to 4 is called off and one to 2 ends never serves partition 1 again (promises 51, 143 and 35).

The other servers are paused only to keep a tiny dataset growing. CONTROL=1 asks for 2 partitions both times."""
import datetime, re, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=int(os.environ.get("SERVERS", 1))) as c:
    c.create({"n": "long"}, "--partitions", 1, "--retire-after", "2s")
    keys = [f"k{i}" for i in range(40)]
    c.push([{"id": k, "n": 1} for k in keys])
    c.write(*[{"key": k, "add": {"n": 5}} for k in keys])
    east, servers = c.nodes(region="east", role="server"), c.nodes(role="server")
    c.pause([n for n in servers if n["region"] != "east"])
    first = subprocess.Popen([TARN, "dataset", "grow", NAME, "--partitions", "2" if CONTROL else "4"], env=c.env)
    folders = [pathlib.Path(n["dir"]) for n in servers if n["region"] == "east"]
    setup(until(lambda: any(list(f.glob("replicas/*-1/base-*")) for f in folders), 90), "east built no new partition")
    time.sleep(8)
    c.kill(east)
    off = subprocess.Popen([TARN, "dataset", "grow", NAME, "--partitions", "1", "--region", "west"], env=c.env)
    setup(off.wait(120) == 0, "the growth wasn't called off")
    first.kill()
    c.resume()
    print(said(c.run("dataset", "grow", NAME, "--partitions", 2, "--region", "west")))
    status, answer = c.call("write", "west", writes=[{"key": k, "add": {"n": 10}} for k in keys])
    setup(status == 200, answer)
    time.sleep(20)
    c.run("dataset", "save", c.scratch / "saved.txt", NAME, "--region", "west")
    setup("doublings: 1" in (c.scratch / "saved.txt").read_text(), "the growth didn't end")
    up = subprocess.Popen([TARN, "local", "up", "--dir", c.dir], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    bugs = []
    time.sleep(40)  # Until the server counts as up, verify may pass without it.
    if not until(lambda: c.run("verify", NAME, check=False).returncode == 0 or time.sleep(10), 140):
        bugs.append("3 minutes after the region's return, verify says " + said(c.run("verify", NAME, check=False)))
        print(c.run("status", check=False).stdout)
    print("right rows:", c.get(*keys)["values"].count({"n": 16}), "of 40")
    try:
        print(said(c.push([{"id": k, "n": 2} for k in keys], "--as-of", "now", timeout=60)))
    except subprocess.TimeoutExpired as waiting:
        bugs.append(f"a push doesn't end within 60 s: {waiting.stderr[-45:]}")
    up.kill()
    verdict(bugs)
