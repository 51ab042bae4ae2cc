"""Two feeds of files and a plain writer share keys, through restores in place, into a dataset made anew and into another one, often while the feeds are behind.
A plain write is tried after each run that is sent again. If it is saved, no old message may undo it. Usage: feeds_of_files_made_anew.py SECONDS SEED."""
import collections, random, sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *
import cli

rng, counts, bugs, FEEDS = random.Random(int(sys.argv[2])), collections.Counter(), [], ("f", "g")


def run(*words, must=True):
    ran = cli.tarn(*words, "--json")
    setup(ran.returncode == 0 or not must, f"{words}: {ran.stdout}{ran.stderr}")
    return None if ran.returncode else json.loads(ran.stdout)


def send(feed):
    """Each run sets the feed's key, and adds to it."""
    number = has[feed] + 1
    file = c.rows(f"{name}.jsonl", [{"id": feed, "n": number, "sum": 1}])
    setup(until(lambda: run("write", name, file, "--add", "sum", "--feed", feed, "--run", number, must=False), 40), f"run {number} of {feed} is refused")
    has[feed], rows[feed] = number, {"n": number, "sum": number}
    highest[feed] = max(highest[feed], number)


def write():
    status, _ = c.gateway("east").post(name, "write", {"writes": [{"key": (feed := rng.choice(FEEDS)), "set": {"n": -1}}]})
    counts["write", status] += 1
    if status == 200:
        rows[feed] = rows[feed] | {"n": -1}
        if has != highest:
            bugs.append(f"a write was saved with the feeds at {has} of {highest}")
    return status == 200


def create(name):
    fields = [{"name": "id", "type": "string"}] + [{"name": n, "type": ["null", "long"], "default": None} for n in ("n", "sum")]
    run("dataset", "create", name, "--key", "id", "--partitions", 2, "--schema", c.file("row.avsc", json.dumps({"type": "record", "name": "R", "fields": fields})))


with One() as c:
    os.environ["TARN_CLUSTER"] = c.env["TARN_CLUSTER"]
    name, has, highest, rows, backups, end = NAME, dict.fromkeys(FEEDS, 0), dict.fromkeys(FEEDS, 0), {}, [], time.time() + int(sys.argv[1])
    create(name)
    [send(feed) for feed in FEEDS]
    while time.time() < end and not bugs:
        step = rng.choice("run run run run run backup backup restore anew other forget".split())
        if step == "run":
            behind = [feed for feed in FEEDS if has[feed] < highest[feed]]
            if not behind:
                for feed in run("feeds", name)["feeds"]:
                    if feed["awaited"]:
                        run("feeds", name, "--caught-up", feed["name"])
                setup(until(write, 30), "the dataset stays closed")
            send(rng.choice(behind or FEEDS))
        elif step == "backup":
            run("export", name, file := c.scratch / f"{len(backups)}.backup")
            backups.append((file, dict(has), dict(rows)))
        elif backups:
            file, had, saved = rng.choice(backups[-3:])
            if step == "forget":
                run("feeds", name, "--forget", rng.choice(FEEDS), must=False)
            if step in ("anew", "other"):
                run("dataset", "delete", name, "--confirm")
                create(name := name + "x" * (step == "other"))
            setup(until(lambda: run("restore", name, file, "--confirm", must=False), 30), "no restore")
            has, rows = dict(had), dict(saved)
        counts[step] += 1
        time.sleep(rng.choice([0, 2]))
        write()
        print(time.strftime("%T"), step, has, "of", highest, flush=True)
        read = lambda: c.gateway("east").post(name, "get", {"keys": FEEDS})[1].get("values")
        if not until(lambda: read() == [rows[feed] for feed in FEEDS], 15):
            bugs.append(f"{read()} in place of {rows}")
    run("dataset", "delete", name, "--confirm")
    print(dict(counts))
    verdict(bugs)
