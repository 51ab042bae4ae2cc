"""Writes the files in writers/ and summarized/, with pandas, fastparquet, PyArrow, Polars and DuckDB."""

import datetime as dt
import json
from pathlib import Path

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

OUT = Path(__file__).parent / "writers"
WAIT = dt.timedelta(seconds=90)
OUT.mkdir(exist_ok=True)


def arrow(name: str, **columns: pa.Array) -> None:
    pq.write_table(pa.table({"id": [1], **columns}), OUT / f"{name}.parquet")


pd.DataFrame({"id": [1], "wait": pd.Series([WAIT], dtype="timedelta64[ns]")}).to_parquet(OUT / "wait-pandas.parquet")
for unit in ("ns", "ms"):
    frame = pd.DataFrame({"id": [1], "wait": pd.Series([WAIT], dtype=f"timedelta64[{unit}]")})
    frame.to_parquet(OUT / f"wait-fastparquet-{unit}.parquet", engine="fastparquet")
frame = pd.DataFrame({"id": [1], "wait": pd.Series([WAIT], dtype="timedelta64[ns]").astype("category")})
frame.to_parquet(OUT / "wait-fastparquet-category.parquet", engine="fastparquet")
for name, kind, times in (
    ("seconds", "datetime64[s]", "int64"),
    ("millis", "datetime64[ms]", "int64"),
    ("int96", "datetime64[us]", "int96"),
    ("int96-nanos", "datetime64[ns]", "int96"),
):
    frame = pd.DataFrame({"id": [1], "seen": pd.Series(["2027-01-06 12:00:01"], dtype=kind)})
    frame.to_parquet(OUT / f"seen-{name}.parquet", engine="fastparquet", times=times)
frame = pd.DataFrame({"id": [1], "seen": pd.Series(["2027-01-06 12:00:01"], dtype="datetime64[s]")})
frame.to_parquet(OUT / "seen-seconds-pyarrow.parquet")
frame.astype({"seen": "category"}).to_parquet(OUT / "seen-category.parquet", engine="fastparquet")
pl.DataFrame({"id": [1], "wait": [WAIT]}).write_parquet(OUT / "wait-polars.parquet")
duckdb.sql(f"copy (select 1::bigint id, interval 90 second wait) to '{OUT}/wait-duckdb.parquet'")
arrow("wait-seconds", wait=pa.array([WAIT], pa.duration("s")))
nested = pa.struct([("n", pa.int64()), ("waits", pa.map_(pa.string(), pa.list_(pa.duration("ms"))))])
arrow("wait-nested", trip=pa.array([{"n": 90, "waits": [("a", [WAIT])]}], nested))
duckdb.sql(f"copy (select 1 id, interval 1 month wait) to '{OUT}/months.parquet'")
pd.DataFrame({"id": [1], "month": [pd.Period("2026-03")]}).to_parquet(OUT / "period.parquet")

# The numbers and the metadata that Spark would write.
fields = [{"name": "id", "type": "long"}, {"name": "wait", "type": "interval day to second"}]
with pq.ParquetWriter(
    OUT / "wait-spark.parquet", pa.schema({"id": pa.int64(), "wait": pa.int64()}), store_schema=False
) as spark:
    spark.write_table(pa.table({"id": [1], "wait": [90_000_000]}))
    spark.add_key_value_metadata(
        {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"type": "struct", "fields": fields})}
    )

arrow("filled", tags=pa.array([["a"]]), seen=pa.array([dt.datetime(2026, 1, 1)]))
arrow("unfilled", tags=pa.array([[]]), seen=pa.array([None]))

pd.DataFrame({"v": [0.5, 0.25]}, index=pd.RangeIndex(10, 4, -3, name="id")).to_parquet(OUT / "range-index.parquet")
pd.DataFrame({"id": [10, 7], "v": [0.5, 0.25]}, index=[5, 2]).to_parquet(OUT / "unnamed-index.parquet")

pq.write_table(pa.table({"id": [1], "v": ["x"]}), OUT / "brotli.parquet", compression="brotli")

# A few KB that hold 1.2 GB.
ids = list(range(4000))
pages = pa.DictionaryArray.from_arrays([int(i >= 1000) for i in ids], ["", "x" * 400_000])
pq.write_table(
    pa.table({"id": ids, "page": pages}),
    OUT / "dictionary.parquet",
    compression="zstd",
    use_dictionary=["page"],
    column_encoding={"id": "DELTA_BINARY_PACKED"},
    store_schema=False,
)

for name, keys in ("key-twice", [b"x", b"x"]), ("keys-in-latin1", [b"caf\xe9", b"caf\xe8"]):
    arrow(name, m=pa.MapArray.from_arrays([0, 2], pa.array(keys, pa.binary()).view(pa.string()), pa.array([1, 2])))

for name, last in ("vectors", [3, 4]), ("vectors-with-null", [3, None]):
    vectors = pa.array([[1.5, 2], None, [], last], pa.list_(pa.float32()))
    pq.write_table(pa.table({"id": [1, 2, 3, 4], "v": vectors}), OUT / f"{name}.parquet")

mixed = pd.DataFrame({"id": [1, 2, 3], "s": ["a", None, ""], "c": pd.Categorical(["x", "y", "x"])})
mixed.to_parquet(OUT / "padded.parquet", engine="fastparquet", index=False, row_group_offsets=2)
mixed[["id"]][:0].to_parquet(OUT / "padded-empty.parquet", engine="fastparquet", index=False)

nested = [
    {"id": i, "l": None if i % 7 == 0 else [[None if j == 1 else {"n": i} for j in range(k)] for k in range(i % 5)]}
    for i in range(2500)
]
pq.write_table(
    pa.Table.from_pylist(nested),
    OUT / "small-pages.parquet",
    compression="zstd",
    data_page_size=1000,
    write_batch_size=50,
    row_group_size=900,
)

# One row group of 100 million items, without a page index.
zeros = pa.FixedSizeListArray.from_arrays(pa.repeat(pa.scalar(0, pa.int8()), 100_000_000), 10_000)
pq.write_table(
    pa.table({"id": list(range(10_000)), "v": zeros}),
    OUT / "large-group.parquet",
    compression="zstd",
    use_dictionary=False,
    column_encoding={"id": "DELTA_BINARY_PACKED"},
    store_schema=False,
)

SUMMARIZED = Path(__file__).parent / "summarized"
SUMMARIZED.mkdir(exist_ok=True)
footers: list[pq.FileMetaData] = []
for part in 0, 1:
    table = pa.table({"id": [2 * part, 2 * part + 1], "n": [1, 2]})
    pq.write_table(table, SUMMARIZED / f"part.{part}.parquet", metadata_collector=footers)
    footers[-1].set_file_path(f"part.{part}.parquet")
pq.write_metadata(table.schema, SUMMARIZED / "_metadata", metadata_collector=footers)
