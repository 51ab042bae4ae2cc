"""A Spark push of an export serves a key that was erased since, without asking, if the data frame is cached.

CONTROL=1 doesn't cache it, and the push is refused. Needs Java 17 first on the PATH, and the Spark jar."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *

from handmade import Processes
from sparkjob import run_spark

JOB = '''
import sys
from pyspark.sql import SparkSession
cluster, name, path, cached = sys.argv[1:]
rows = SparkSession.builder.getOrCreate().read.json(path)
if cached == "True":
    rows = rows.cache()
print("ROWS", rows.count())
try:
    rows.write.format("tarn").options(cluster=cluster, dataset=name).mode("overwrite").save()
    print("RESULT pushed")
except Exception as e:
    print("RESULT refused", " ".join(str(e).split())[:400])
'''
COPY = NAME + "b"

with Plain(servers=1) as c, Processes() as p:
    c.create({"city": "string"}, "--partitions", 2)
    c.push([{"id": NAME + "ann", "city": "Oslo"}, {"id": "bob", "city": "Rome"}])
    c.run("export", NAME, c.scratch / "members.jsonl")
    c.run("erase", NAME, NAME + "ann")
    c.run("dataset", "create", COPY, "--key", "id", "--partitions", 2)
    log = run_spark(p, "job", JOB, c.dir / "cluster.toml", COPY, c.scratch / "members.jsonl", str(not CONTROL))
    result = [line for line in log.splitlines() if "RESULT" in line]
    setup(result, log[-1000:])
    print(*result)
    row = values(c, COPY, NAME + "ann")[0] if "RESULT pushed" in log else None
    c.run("dataset", "delete", COPY, "--confirm")
    verdict([f"the erased key is served again: {row}"] if row else [])
