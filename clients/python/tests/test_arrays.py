"""The short way from Arrow to NumPy gives what pyarrow's does, on streams that pyarrow writes."""

import random
from typing import Any

import numpy as np
import pyarrow as pa
import pytest

from tarn import _arrays, _numbers

NUMBERS = [pa.int32(), pa.int64(), pa.float32(), pa.float64()]


def stream(draw: random.Random) -> bytes:
    found = [draw.random() < share for share in [draw.choice([0, 0.7, 1, 1])] for _ in range(draw.randrange(20))]
    odd = draw.choice([0, 0, 0, 0.1])

    def cell(width: int | None) -> Any:
        if draw.random() < odd:
            return (
                None
                if width is None
                else draw.choice([None, [1] * (width + 1), [2] * max(width - 1, 0), [None] * width])
            )
        return draw.randrange(100) if width is None else [draw.randrange(100) for _ in range(width)]

    columns = {}
    for name in range(draw.randrange(4)):
        kind, width = draw.choice(NUMBERS + [pa.date32()] * (odd > 0)), draw.choice([None, 0, 1, 5])
        columns[f"é{name}"] = pa.array(
            [cell(width) if one else None for one in found], kind if width is None else pa.list_(kind)
        )
    about = {"version": str(draw.randrange(9)), "lag_ms": "40", "session": "s" * draw.randrange(9)}
    batch = pa.record_batch({**columns, "tarn.found": pa.array(found, pa.bool_())}).replace_schema_metadata(about)
    out = pa.BufferOutputStream()
    with pa.ipc.new_stream(out, batch.schema) as writer:
        writer.write_batch(batch)
    return bytes(out.getvalue())


def test_both_ways_agree() -> None:
    plain = 0
    for seed in range(1_000):
        draw = random.Random(seed)
        content = b"".join(stream(draw) for _ in range(draw.randrange(1, 3)))
        try:
            list(_numbers.read_streams(content))
        except _numbers.NotPlainError:
            continue
        plain += 1
        for short, long in zip(_arrays.read_arrays(content), _arrays.read_tables(content), strict=True):
            expected = {**long, **_arrays._convert(long.pop("table"))}
            expected.pop("table")
            np.testing.assert_equal(short, expected, err_msg=f"Seed {seed}")
            for name, array in short["arrays"].items():
                other = expected["arrays"][name]
                assert (type(array), array.dtype, array.shape) == (type(other), other.dtype, other.shape)
    assert 500 < plain < 950


@pytest.mark.parametrize("content", [b"<html>Not a gateway</html>", stream(random.Random(3))[:-40]])
def test_what_is_no_whole_stream_is_a_value_error(content: bytes) -> None:
    with pytest.raises(ValueError):
        _arrays.read_arrays(content)
