"""A Spark checkpoint that is put back from a copy counts batches twice in a dataset that was made again by pushing a later backup.

LEAVE=1 uses restore --leave-feeds. CONTROL=1 uses a plain `tarn restore`, and the query stops. Needs Java 17 first on the PATH, and the Spark jar."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *

from handmade import Processes
from sparkjob import run_spark

JOB = '''
import os, pathlib, shutil, subprocess, sys
from pyspark.sql import SparkSession
tarn, java, cluster, name, folder, *load = sys.argv[1:]
os.chdir(folder)
os.mkdir("in")
spark = SparkSession.builder.getOrCreate()
def run(*words):
    subprocess.run([tarn, "--cluster", cluster, *words], check=True, env={**os.environ, "JAVA_HOME": java})
def query():
    (spark.readStream.schema("id string, n long").json(f"{folder}/in").writeStream.format("tarn").trigger(availableNow=True)
        .options(cluster=cluster, dataset=name, checkpointLocation=f"{folder}/checkpoint", add="n").start().awaitTermination())
for batch, n in enumerate([1, 10, 100]):
    pathlib.Path(f"in/{batch}.json").write_text('{"id": "a", "n": %d}' % n)
    query()
    if batch == 0:
        shutil.copytree("checkpoint", "copy")
run("export", name, "views.backup")
run("dataset", "delete", name, "--confirm")
run("dataset", "restore", "views.backup")
run(*load, name, "views.backup")
shutil.rmtree("checkpoint")
shutil.copytree("copy", "checkpoint")
try:
    query()
    print("RESULT went on")
except Exception as e:
    print("RESULT stopped", " ".join(str(e).split())[:500])
'''

with Plain(servers=1) as c, Processes() as p:
    c.create({"n": "long"}, "--partitions", 2)
    load = ["restore"] if CONTROL else ["restore", "--leave-feeds"] if os.environ.get("LEAVE") else ["push"]
    log = run_spark(p, "job", JOB, TARN, base.JAVA.parents[1], c.dir / "cluster.toml", NAME, c.scratch, *load)
    result = [line for line in log.splitlines() if "RESULT" in line]
    setup(result, log[-1500:])
    print(*result)
    [row] = values(c, NAME, "a")
    verdict([f"the sum of 111 reads as {row}"] if row != {"n": 111} else [])
