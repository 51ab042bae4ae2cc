"""What b4's scripts share. Run them from a checkout's root."""
import os, pathlib, sys
sys.path[:0] = [str(pathlib.Path("../shared/bugs", d).resolve()) for d in ("lib", "services")]
from plain import *
from source import Source, values


class Case:
    """A dataset and a topic of one name. Each message adds 1 to the key k."""
    def __init__(self, c, kafka, name=NAME, *options):
        self.c, self.kafka, self.name, self.sent = c, kafka, name, 0
        self.schema = c.file(name + ".avsc", json.dumps({"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}]
            + [{"name": n, "type": ["null", "long"], "default": None} for n in ("views", "clicks")]}))
        self.must("dataset", "create", name, "--key", "id", "--schema", self.schema, "--partitions", 2, *options)
        if kafka:
            kafka.do("create", name, 1)

    def run(self, *words, program=TARN):
        env = {**self.c.env, "TARN_JAVA_OPTS": "-Xmx400m -XX:TieredStopAtLevel=1"}
        done = subprocess.run([program, *map(str, words)], env=env, text=True, capture_output=True, timeout=200)
        print(" ".join(map(str, ("tarn", *words, "->", done.returncode, " ".join((done.stdout + done.stderr).split())[-600:]))).replace(f"{self.c.scratch}/", ""), flush=True)
        return done

    def must(self, *words, **how):
        setup(self.run(*words, **how).returncode == 0, f"no {words[0]}")

    def send(self, count, **more):
        self.kafka.send(self.name, [("k", {"id": "k", "views": 1, **more})] * count)
        self.sent += count

    def ingest(self, group=None, *options, rules=("--add", "views"), into=None, **how):
        config = ["--consumer-config", self.c.file(f"{self.name}-{group}.properties", f"group.id={self.name}-{group}\n")] if group else []
        return self.run("ingest", into or self.name, "--brokers", self.kafka.address, "--topic", self.name, "--once", *rules, *config, *options, **how).returncode == 0

    def move(self, group, offset):
        self.kafka.do("move", f"{self.name}-{group}", self.name, 0, offset)

    def backup(self, tag="a", **how):
        file = self.c.scratch / f"{self.name}-{tag}.backup"
        self.must("export", self.name, file, **how)
        return file

    def restore(self, file, into=None):
        self.must("restore", into or self.name, file, "--confirm")

    def recreate(self, file):
        self.must("dataset", "delete", self.name, "--confirm")
        self.must("dataset", "restore", file)

    def push(self, views, *options):
        return self.run("push", self.name, self.c.file(self.name + ".jsonl", json.dumps({"id": "k", "views": views, "clicks": None}) + "\n"), *options).returncode == 0

    def row(self, of=None):
        row = values(self.c, of or self.name, "k")[0]
        print(f"{self.sent} messages read {row}", flush=True)
        return row
