"""Arrow replies, and their columns as NumPy arrays. Only these need pyarrow and NumPy."""

import json
import struct
from typing import Any

try:
    import numpy as np
    import pyarrow as pa
except ImportError as missing:
    raise ImportError("Arrays need pyarrow and NumPy: install tarn-client[arrays]") from missing

from ._numbers import NotPlainError, read_streams

_FOUND = "tarn.found"


def read_tables(content: bytes) -> list[dict[str, Any]]:
    """A document with a `table` for each of the streams that follow one another."""
    source = pa.BufferReader(content)
    replies = []
    while source.tell() < len(content):
        try:
            table = pa.ipc.open_stream(source).read_all()
        except OSError as error:
            raise ValueError("The stream is cut short") from error
        about = {name.decode(): text.decode() for name, text in table.schema.metadata.items()}
        replies.append(_reply(about, table=table))
    return replies


def read_arrays(content: bytes) -> list[dict[str, Any]]:
    """The same, with `arrays` and `found`."""
    try:
        return [_reply(about, arrays=arrays, found=found) for about, arrays, found in read_streams(content)]
    except (NotPlainError, LookupError, struct.error):
        return [{**reply, **_convert(reply["table"])} for reply in read_tables(content)]


def _reply(about: dict[str, str], **members: Any) -> dict[str, Any]:
    in_json: dict[str, Any] = {name: json.loads(about[name]) for name in ("trace", "keys") if name in about}
    return {**about, "version": int(about["version"]), "lag_ms": int(about["lag_ms"]), **in_json, **members}


def _convert(table: Any) -> dict[str, Any]:
    found = table.column(_FOUND).chunk(0).to_numpy(zero_copy_only=False)
    columns = zip(table.schema.names, table.columns, strict=True)
    return {"found": found, "arrays": {name: _to_numpy(one.chunk(0), found) for name, one in columns if name != _FOUND}}


def _to_numpy(column: Any, present: Any) -> Any:
    """`present` marks the values that belong to keys that were found, or is None if all do."""
    kind = column.type
    if pa.types.is_list(kind):
        return _vectors(column, present)
    if column.null_count and (pa.types.is_integer(kind) or pa.types.is_boolean(kind)):
        # pyarrow would give floats, which round a long.
        filled = column.fill_null(False if pa.types.is_boolean(kind) else 0).to_numpy(zero_copy_only=False)
        return _masked(filled, column.is_null().to_numpy(zero_copy_only=False), present)
    if pa.types.is_nested(kind):
        return _objects(column)
    return column.to_numpy(zero_copy_only=False)


def _vectors(column: Any, present: Any) -> Any:
    """A matrix if the lists hold numbers and are all as long."""
    item = column.type.value_type
    if not (pa.types.is_floating(item) or pa.types.is_integer(item) or pa.types.is_boolean(item)):
        return _objects(column)
    lengths = np.diff(column.offsets.to_numpy())
    valid = column.is_valid().to_numpy(zero_copy_only=False) if column.null_count else None
    if valid is not None:
        lengths = lengths[valid]
    width = int(lengths[0]) if len(lengths) else 0
    if (lengths != width).any():
        return _objects(column)
    rows = _to_numpy(column.values, None).reshape(len(lengths), width)
    if valid is None:
        return rows
    is_float = pa.types.is_floating(item)
    matrix = np.full((len(column), width), np.nan if is_float else 0, rows.dtype)
    matrix[valid] = rows
    if is_float:
        return matrix
    missing = np.ones(matrix.shape, bool)
    missing[valid] = np.ma.getmaskarray(rows)
    return _masked(matrix, missing, present)


def _masked(filled: Any, missing: Any, present: Any) -> Any:
    """A key that is absent reads as 0, since `found` tells. A null in a row that exists must not."""
    return np.ma.MaskedArray(filled, missing) if (missing if present is None else missing[present]).any() else filled


def _objects(column: Any) -> Any:
    return np.fromiter(column.to_pylist(), object, len(column))
