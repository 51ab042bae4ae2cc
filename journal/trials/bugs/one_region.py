"""A local cluster of one region. Run from a checkout's root. RUNNING names the folder of one that is up."""
import os, sys, threading
sys.path[:0] = ["../shared/bugs/lib", "clients/python/src"]
import redis, tarn
from redis.backoff import NoBackoff
from redis.retry import Retry
from plain import CONTROL, NAME, Plain, setup, until, verdict


class One(Plain):
    def up(self):
        self.env["TARN_JAVA_OPTS"] = "-Xmx" + os.environ.get("HEAP", "512m")
        self.run("local", "up", "--dir", self.dir, "--regions", 1, "--port", self.port)

    def define(self, fields, name=NAME, **options):
        dataset = tarn.Client(self.urls["east"]).records(name)
        dataset.define(["id"], {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}] + fields}, **{"partitions": 2, **options})
        return dataset

    def redis(self, **options):
        return redis.Redis("127.0.0.1", int(self.urls["east"].rpartition(":")[2]) + 1, retry=Retry(NoBackoff(), 0), **options)


def together(*calls):
    threads = [threading.Thread(target=call, daemon=True) for call in calls]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
