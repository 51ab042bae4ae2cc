"""Moves a cluster of 0.5.0 whose log is three stock brokers to this build's log nodes, by the steps of the page about upgrades.

Run it from a checkout's root, with OLD set to the `tarn` of release 0.5.0. KEEP names a file for the backup."""
import os, pathlib, shutil, subprocess, sys
sys.path[:0] = [os.environ.get("BUGS", "../shared/bugs") + "/lib"]
import handmade
from handmade import *
from ownkafka import Kafka

NEW, OLD = handmade.TARN, pathlib.Path(os.environ["OLD"])
SEND = '''
import java.util.*; import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.serialization.*;
public class Send { public static void main(String[] a) {
  try (var p = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", a[0]), new StringSerializer(), new StringSerializer())) {
    p.send(new ProducerRecord<>("events", "p3", "{\\"n\\":" + a[1] + "}")); } } }'''


def add(site, id):
    return site.post("east", "moved-members", "write", {"writes": [{"key": "p1", "add": {"n": 10}, "id": id}]})


def counts(site):
    session = site.put("east", "moved-members", "probe", 0)[1]["session"]
    answer = site.post("east", "moved-members", "get", {"keys": ["p1", "p2", "p3", "p99", "new"], "session": session})[1]
    return [row and row["n"] for row in answer["values"]]


with Kafka().start() as kafka, Site(id="old", net=7, kafka=kafka.table, gateways=("east",)) as old, Site(id="new", net=8, regions=("east",)) as new:
    def feed(site, amount, *options):
        (kafka.dir / "Send.java").write_text(SEND)
        subprocess.run([JAVA, "-cp", f"{LIB}/*", kafka.dir / "Send.java", kafka.bootstrap, str(amount)], check=True, capture_output=True)
        site.run("ingest", "moved-members", "--brokers", kafka.bootstrap, "--topic", "events", "--add", "n", "--once", *options)

    handmade.TARN = OLD
    old.up().create("moved-members")
    kafka.tool("create", "events", "1")
    feed(old, 100, "--from-beginning")
    setup(add(old, "first")[0] == 200 and old.put("east", "moved-members", "new", 7)[0] == 200, "no write")
    old.run("erase", "moved-members", "p2")
    before = [11, None, 103, 99, 7]
    setup(until(lambda: counts(old) == before, 20), counts(old))
    backup = kafka.dir / "members.backup"
    old.run("export", "moved-members", backup)
    if os.environ.get("KEEP"):
        shutil.copy(backup, os.environ["KEEP"])
    old.stop(*old.nodes)

    handmade.TARN = NEW
    refusals = [old.run("status", check=False), old.run("server", "east-server-1", check=False, timeout=30)]
    for refusal in refusals:
        print(refusal.returncode, refusal.stderr.strip()[-520:])
        require(refusal.returncode == 1 and "tarn restore" in refusal.stderr, "the move is not named")

    new.up()
    new.run("dataset", "restore", backup)
    new.run("restore", "moved-members", backup)
    require(until(lambda: counts(new) == before, 20), f"other rows: {counts(new)}")
    add(new, "first"), add(new, "second"), new.put("east", "moved-members", "p2", 5)
    feed(new, 1000)
    time.sleep(10)
    require(counts(new) == [21, None, 1103, 99, 7], f"after the move: {counts(new)}")
    print("ok")
