# H89: a merge refused typed rows that lack a required column

**Found by** a tester, a model.

**How it showed.** `tarn write --merge` of a Parquet file without a required column exited with 1, though the same row as JSON was merged.

**Cause.** The schema of a typed input was checked as that of whole rows. `ingest --avro` and Spark's sink did the same.

**Fix.** `SchemaPlan.forWrites` plans for all three, and asks of a merge only that its own columns have a place. New ones still join the schema.

**Cost.** None.

**Test.** `SchemaPlanTest`, which fails if a merge is planned as whole rows.
