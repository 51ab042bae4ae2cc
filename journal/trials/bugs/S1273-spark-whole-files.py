"""A Spark job that reads an export with wholeTextFiles or binaryFiles serves a key that was erased since (S1273 again). Run it from a checkout's root.

CONTROL=1 reads it with textFile, and is refused. Needs Java 17 first on the PATH, and the Spark jar."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import values
from plain import *
from handmade import Processes
from sparkjob import run_spark

JOB = '''
import sys
from pyspark.sql import SparkSession
cluster, name, path, *ways = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
sc = spark.sparkContext
for way in ways:
    lines = (sc.textFile(path) if way == "text" else sc.wholeTextFiles(path).flatMap(lambda f: f[1].splitlines()) if way == "whole"
             else sc.binaryFiles(path).flatMap(lambda f: f[1].decode().splitlines()))
    try:
        spark.read.json(lines).write.format("tarn").options(cluster=cluster, dataset=name + way).mode("overwrite").save()
        print("RESULT", way, "pushed")
    except Exception as e:
        print("RESULT", way, "refused", " ".join(str(e).split())[:400])
'''
WAYS = ["text"] if CONTROL else os.environ.get("WAY", "whole binary").split()
with Plain(servers=1) as c, Processes() as p:
    c.create({"city": "string"}, "--partitions", 2)
    c.push([{"id": NAME + "ann", "city": "Oslo"}, {"id": "bob", "city": "Rome"}])
    c.run("export", NAME, c.scratch / "members.jsonl")
    c.run("erase", NAME, NAME + "ann")
    for way in WAYS:
        c.run("dataset", "create", NAME + way, "--key", "id", "--partitions", 2)
    log = run_spark(p, "job", JOB, c.dir / "cluster.toml", NAME, c.scratch / "members.jsonl", *WAYS)
    results = [line for line in log.splitlines() if "RESULT" in line]
    setup(results, log[-1000:])
    print(*results, sep="\n")
    verdict([f"{way}: the erased key is served again: {row}" for way in WAYS
             if f"RESULT {way} pushed" in log and (row := values(c, NAME + way, NAME + "ann")[0])])
