"""A nightly job: spark_push.py CLUSTER_FILE DATASET AS_OF EDGES. It pushes how many connections each member has.

AS_OF is the time up to which the edges are complete.
"""

import sys

from pyspark.sql import SparkSession
from pyspark.sql import functions as f

cluster, dataset, as_of, edges = sys.argv[1:]
spark = SparkSession.builder.appName("connections").getOrCreate()
members = spark.read.json(edges).groupBy(f.col("from").alias("member_id")).agg(f.count("*").alias("connections"))
members.write.format("tarn").options(cluster=cluster, dataset=dataset, asOf=as_of).mode("overwrite").save()
