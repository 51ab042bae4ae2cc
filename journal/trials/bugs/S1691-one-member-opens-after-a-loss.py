"""After an accepted loss, one process of a consumer group says that the feed has caught up once it has sent its own partitions again. For the others'
it believes the group's offsets, which are from before the loss. The dataset opens, and a slower process then puts an old message over a saved write.
CONTROL=1 doesn't pause the second process. With QUIET=1 too, no message is lost, and the dataset must open all the same."""
import sys
sys.path[:0] = ["../shared/bugs/services", "../shared/bugs/recovery"]
from kit import *
from source import Source

DELAY, QUIET = 25, os.environ.get("QUIET")
with Plain(servers=1) as c, Source(settings={"group.initial.rebalance.delay.ms": DELAY * 1000}) as kafka:
    def ingest(member, *options):
        config = c.file(f"{member}.properties", f"client.id={member}\nsession.timeout.ms=300000\n")
        return subprocess.Popen([TARN, "ingest", NAME, "--brokers", kafka.address, "--topic", "rows", "--consumer-config", config, *options], env=c.env)

    def send(n):
        for partition, key in enumerate("ab"):
            kafka.send("rows", [(key, {"id": key, "n": n})], partition)

    def read():
        return [row and row["n"] for row in fresh(c, NAME, "ab")]

    def correct():
        return c.call("write", writes=[{"key": "b", "value": {"n": 3}}])[0] == 200

    c.create({"n": "long"}, "--partitions", 2)
    kafka.do("create", "rows", 2)
    members = [ingest("a")]
    try:
        send(1)
        setup(until(lambda: read() == [1, 1], 200), "no feed")
        snapshot_log(c)
        if QUIET:
            c.write(*[{"key": key, "value": {"n": 2}} for key in "ab"])
        else:
            send(2)
        setup(until(lambda: read() == [2, 2], 200), "no feed")
        time.sleep(5)
        members[0].terminate()
        members.pop().wait()
        roll_log_back(c)
        accept_loss(c, NAME)
        setup(until(lambda: read() == [1, 1], 60) and not correct(), "the dataset isn't closed by a loss")

        # The group's first member leads it, and each new one restarts the delay.
        members.append(ingest("a"))
        time.sleep(15)
        members.append(ingest("b"))
        time.sleep(DELAY - 3)
        if not CONTROL:
            members[1].send_signal(signal.SIGSTOP)
        setup(QUIET or until(lambda: read()[0] == 2, 120), "the first process sent nothing again")
        opened = until(correct, 30)
        print("the keys read", read(), "and a write is", "saved" if opened else "refused", flush=True)
        members[1].send_signal(signal.SIGCONT)
        setup(opened or until(correct, 90), "the dataset stays closed")
        until(lambda: read()[1] != 3, 40)
        verdict([f"the saved write of 3 reads {now}"] if (now := read()[1]) != 3 else [])
    finally:
        for member in members:
            member.kill()
