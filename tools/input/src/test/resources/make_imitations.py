"""Writes the files in writers/ that imitate other writers, by changing the bytes of PyArrow's."""

import io
import struct
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq


def write(name: str, column: pa.Array, old: bytes, new: bytes) -> None:
    out = io.BytesIO()
    table = pa.table({"id": list(range(len(column))), "wait": column})
    pq.write_table(table, out, compression="none", store_schema=False, write_statistics=False)
    data = out.getvalue()
    assert data.count(old) == 1
    footer_bytes = struct.unpack("<i", data[-8:-4])[0] + len(new) - len(old)
    data = data[:-8].replace(old, new) + struct.pack("<i", footer_bytes) + b"PAR1"
    (Path(__file__).parent / "writers" / f"{name}.parquet").write_bytes(data)


# The repetition levels 0, 1, 0 become 1, 0, 0.
write("starts-within-a-row", pa.array([[1, 2], [3]]), b"\x02\0\0\0\x03\x02", b"\x02\0\0\0\x03\x01")
# The fixed length 8 becomes 4, so that each value seems to have its length before it.
with_lengths = pa.array([b"\x04\0\0\0abcd", b"\x04\0\0\0efgh", b"\x04\0\0\0ijkl"], pa.binary(8))
write("dictionary-with-lengths", with_lengths, b"\x15\x0e\x15\x10\x15\x02", b"\x15\x0e\x15\x08\x15\x02")
# As parquet-java does, it gets the converted type INTERVAL and the logical type UNKNOWN.
interval = pa.array([struct.pack("<iii", 0, 0, 90_000)], pa.binary(12))
write("wait-parquet-java", interval, b"\x18\x04wait\0", b"\x18\x04wait\x25\x2a\x4c\xbc\0\0\0")
