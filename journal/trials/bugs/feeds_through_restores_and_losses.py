"""Feeds additions and deletes from a topic and additions from files, through operations that SEED draws, and follows the manual after each.
Every key must then read as its sources say. It needs the reproductions' recovery/ on PYTHONPATH. It has no Spark query."""
import random
from kit import *
from source import Source

chance = random.Random(int(os.environ.get("SEED", 1)))
TOPIC_KEYS, FILE_KEYS = [f"t{i}" for i in range(30)], [f"f{i}" for i in range(30)]

with Plain(servers=1) as c, Source() as kafka:
    name, sums, inputs, backups = NAME, {}, [], []

    def ingest():
        return ["ingest", name, "--brokers", kafka.address, "--topic", "views", "--add", "n", "--once"]

    def write(file):
        return ["write", name, file, "--add", "n", "--feed", "hourly"]

    def must(*words):
        done = show(c, *words, timeout=300)
        if done.returncode:
            verdict([f"{words[0]} was refused"])

    def check(after):
        keys = TOPIC_KEYS + FILE_KEYS
        wrong = {key: (row, sums.get(key)) for key, row in zip(keys, fresh(c, name, keys)) if (row and row["n"]) != sums.get(key)}
        if wrong:
            verdict([f"after {after}, these keys read otherwise than their sources say: {wrong}"])

    def feed():
        for partition in range(2):
            messages = [(chance.choice(TOPIC_KEYS[partition::2]), chance.randrange(40)) for _ in range(500)]
            kafka.send("views", [(key, {"id": key, "n": n} if n else None) for key, n in messages], partition)
            for key, n in messages:
                sums[key] = (sums.get(key) or 0) + n if n else None
        rows = [{"id": chance.choice(FILE_KEYS), "n": chance.randrange(1, 99)} for _ in range(20_000)]
        for row in rows:
            sums[row["id"]] = sums.get(row["id"], 0) + row["n"]
        inputs.append(lines(c, f"{len(inputs)}.jsonl", rows))
        for words in ingest(), write(inputs[-1]):
            first = subprocess.Popen([TARN, *map(str, words)], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            with contextlib.suppress(subprocess.TimeoutExpired):
                first.wait(chance.uniform(1, 6))
            first.kill()
            must(*words)

    def back_up():
        backups.append((c.scratch / f"{len(backups)}.backup", len(inputs)))
        must("export", name, backups[-1][0])

    def restore(backup=None):
        file, had = backup or chance.choice(backups)
        must("restore", name, file, "--confirm")
        must(*ingest())
        for since in inputs[had - 1:]:
            must(*write(since))

    def restore_under_another_name():
        global name
        name += "x"
        twin(c, name, "--partitions", 2, "--checkpoint", "3s")
        restore()

    def grow():
        must("dataset", "grow", name, "--partitions", 4)

    def push_and_roll_back():
        for extra in 0, 1:
            rows = lines(c, "night.jsonl", [{"id": key, "n": n + extra} for key, n in sums.items() if n])
            must("push", name, rows, "--as-of", "now")
        must("rollback", name)

    def lose():
        snapshot_log(c)
        feed()
        time.sleep(15)
        roll_log_back(c)
        back_up()
        accept_loss(c, name)
        if any([show(c, *words, timeout=300).returncode for words in (ingest(), write(inputs[-1]))]):
            restore(backups[-1])

    c.create({"n": "long"}, "--partitions", 2, "--checkpoint", "3s")
    kafka.do("create", "views", 2)
    feed()
    back_up()
    steps = [back_up, restore, restore_under_another_name, grow, push_and_roll_back, lose]
    for step in chance.sample(steps, len(steps)):
        print("#", step.__name__, flush=True)
        step()
        check(step.__name__)
        feed()
        check(f"feeding that followed {step.__name__}")
    must("verify", name)
    verdict([])
