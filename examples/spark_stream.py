"""Adds each new edge to the nightly count, once: spark_stream.py CLUSTER_FILE DATASET EDGES CHECKPOINT."""

import sys

from pyspark.sql import SparkSession
from pyspark.sql import functions as f

cluster, dataset, edges, checkpoint = sys.argv[1:]
spark = SparkSession.builder.appName("new connections").getOrCreate()
new = spark.readStream.schema("from long, to long").json(edges)
amounts = new.select(f.col("from").alias("member_id"), f.lit(1).alias("connections"))
writer = amounts.writeStream.format("tarn").options(cluster=cluster, dataset=dataset, checkpointLocation=checkpoint)
# Without this trigger it runs for ever.
writer.option("add", "connections").trigger(availableNow=True).start().awaitTermination()
