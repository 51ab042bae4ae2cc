"""Arrow replies of plain numbers and vectors, read straight into NumPy.

A caller that has just waited for a reply has cold caches, and pyarrow then takes half as long as the gateway did.
Whatever is not this plain is left to it. The field numbers are those of Arrow's Message.fbs and Schema.fbs.
"""

import functools
import struct
from collections.abc import Iterator
from typing import Any

import numpy as np

_INT, _FLOAT, _LIST = 2, 3, 12
_INT_TYPES = {32: np.dtype("<i4"), 64: np.dtype("<i8")}
_FLOAT_TYPES = {1: np.dtype("<f4"), 2: np.dtype("<f8")}
_PREFIX_BYTES = 8
_int = struct.Struct("<i").unpack_from
_pair = struct.Struct("<qq").unpack_from


class NotPlainError(Exception):
    pass


class _Table:
    """A FlatBuffers table."""

    def __init__(self, data: bytes, reference: int) -> None:
        self._data = data
        self._start = reference + _int(data, reference)[0]
        layout = self._start - _int(data, self._start)[0]
        self._places = struct.unpack_from(f"<{data[layout] // 2 - 2}H", data, layout + 4)

    def number(self, field: int, form: str) -> int:
        place = self._places[field] if field < len(self._places) else 0
        return int(struct.unpack_from(form, self._data, self._start + place)[0]) if place else 0

    def table(self, field: int) -> "_Table":
        return _Table(self._data, self._start + self._places[field])

    def items(self, field: int, item_bytes: int) -> range:
        """Where each item of a vector starts."""
        reference = self._start + self._places[field]
        vector = reference + _int(self._data, reference)[0]
        return range(vector + 4, vector + 4 + item_bytes * _int(self._data, vector)[0], item_bytes)

    def tables(self, field: int) -> list["_Table"]:
        return [_Table(self._data, item) for item in self.items(field, 4)]

    def text(self, field: int) -> str:
        letters = self.items(field, 1)
        return self._data[letters.start : letters.stop].decode()


def read_streams(content: bytes) -> Iterator[tuple[dict[str, str], dict[str, Any], Any]]:
    """Each stream's metadata, arrays and found keys. A gateway sends one batch, with that column last."""
    start = 0
    while start < len(content):
        schema = _Table(content, start + _PREFIX_BYTES).table(2)
        start += _PREFIX_BYTES + _int(content, start + 4)[0]
        message = _Table(content, start + _PREFIX_BYTES)
        start += _PREFIX_BYTES + _int(content, start + 4)[0]
        batch = _Batch(content, message.table(2), start)
        arrays = {field.text(0): batch.column(field) for field in schema.tables(1)[:-1]}
        yield {pair.text(0): pair.text(1) for pair in schema.tables(2)}, arrays, batch.found
        start += message.number(3, "<q") + _PREFIX_BYTES


class _Batch:
    """Its columns must be read in order."""

    def __init__(self, data: bytes, header: _Table, body: int) -> None:
        self._data = data
        self._rows = header.number(0, "<q")
        self._nodes = (_pair(data, node) for node in header.items(1, 16))
        starts = [body + _pair(data, buffer)[0] for buffer in header.items(2, 16)]
        # The first of each column's two is its validity.
        self._values = iter(starts[1::2])
        bits = np.frombuffer(data, np.uint8, (self._rows + 7) // 8, starts[-1])
        self.found = np.unpackbits(bits, count=self._rows, bitorder="little").view(bool)
        self._present = int(np.count_nonzero(self.found))

    def column(self, field: _Table) -> Any:
        if next(self._nodes)[1] != self._rows - self._present:
            raise NotPlainError
        start = next(self._values)
        if field.number(2, "B") == _LIST:
            return self._vectors(start, _number_type(field.tables(5)[0]))
        numbers = np.frombuffer(self._data, _number_type(field), self._rows, start)
        return numbers if self._present == self._rows else self._spread(numbers[self.found])

    def _vectors(self, offsets: int, item: Any) -> Any:
        count, nulls = next(self._nodes)
        width = count // max(self._present, 1)
        whole = self._present == self._rows
        expected = (
            _even_offsets(self._rows, width) if whole else (np.cumsum(self.found) * width).astype("<i4").tobytes()
        )
        if nulls or not self._data.startswith(expected, offsets + 4):
            raise NotPlainError
        rows = np.frombuffer(self._data, item, count, next(self._values)).reshape(self._present, width)
        return rows if whole else self._spread(rows)

    def _spread(self, present: Any) -> Any:
        rows = np.full((self._rows, *present.shape[1:]), np.nan if present.dtype.kind == "f" else 0, present.dtype)
        rows[self.found] = present
        return rows


def _number_type(field: _Table) -> Any:
    kind = field.number(2, "B")
    if kind == _INT:
        return _INT_TYPES[field.table(3).number(0, "<i")]
    if kind == _FLOAT:
        return _FLOAT_TYPES[field.table(3).number(0, "<h")]
    raise NotPlainError


@functools.lru_cache(64)
def _even_offsets(rows: int, width: int) -> bytes:
    return (np.arange(1, rows + 1) * width).astype("<i4").tobytes()
