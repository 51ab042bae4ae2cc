"""Spark's query is stopped. The dataset is restored from a backup that has all its batches, backed up, and restored from that.
The query refuses to go on. CONTROL=1 restores the first backup twice."""
from restores_kit import *
sys.path.insert(0, "../shared/bugs/spark")
from sparkjob import Processes, run_spark

JOB = '''
import sys
from pyspark.sql import SparkSession
cluster, name, folder, checkpoint = sys.argv[1:]
(SparkSession.builder.getOrCreate().readStream.schema("id string, views long").json(folder).repartition(3).writeStream.format("tarn")
    .options(cluster=cluster, dataset=name, checkpointLocation=checkpoint, add="views").trigger(availableNow=True).start().awaitTermination())
print("QUERY ENDED")
'''
with Plain(servers=1) as c, Processes() as p:
    def run(day):
        (p.dir / f"in/{day}.json").write_text('{"id": "k", "views": 1}\n')
        log = run_spark(p, day, JOB, c.dir / "cluster.toml", NAME, p.dir / "in", p.dir / "checkpoint")
        setup("\nQUERY ENDED" in log or "TarnException" in log, log[-1500:])
        return [] if "\nQUERY ENDED" in log else [line for line in log.splitlines() if "TarnException" in line][:1]

    t = Case(c, None)
    (p.dir / "in").mkdir()
    setup(not run("monday"), "the first run failed")
    first = t.backup()
    t.restore(first)
    t.restore(first if CONTROL else t.backup("b"))
    verdict(run("tuesday") or ["the sum is wrong"] * (t.row()["views"] != 2))
