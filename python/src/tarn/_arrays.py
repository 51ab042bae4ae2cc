"""Arrow replies, and their columns as NumPy arrays. Only this module needs pyarrow and NumPy."""

from typing import Any

try:
    import numpy as np
    import pyarrow as pa
except ImportError as missing:
    raise ImportError("Arrays need pyarrow and NumPy: install tarn-client[arrays]") from missing

_FOUND = "tarn.found"


def read_tables(content: bytes) -> list[Any]:
    """One for each of the streams that follow one another."""
    source = pa.BufferReader(content)
    tables = []
    while source.tell() < len(content):
        tables.append(pa.ipc.open_stream(source).read_all())
    return tables


def found(table: Any) -> Any:
    return table.column(_FOUND).chunk(0).to_numpy(zero_copy_only=False)


def arrays(table: Any, present: Any) -> dict[str, Any]:
    columns = zip(table.schema.names, table.columns, strict=True)
    return {name: _to_numpy(column.chunk(0), present) for name, column in columns if name != _FOUND}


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
