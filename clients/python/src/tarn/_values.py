"""Python's values as the gateway's JSON. None of them may turn into text that means something else."""

import base64
from collections.abc import Mapping
from datetime import date, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

_PLAIN = frozenset((str, int, float, bool, type(None)))


def to_json(value: Any) -> Any:
    if type(value) in _PLAIN:
        return value
    if isinstance(value, list | tuple):
        return value if _PLAIN.issuperset(map(type, value)) else [to_json(item) for item in value]
    if isinstance(value, bytes | bytearray | memoryview):
        return {"$bytes": to_base64(value)}
    if isinstance(value, Mapping):
        named = {_name(name): to_json(item) for name, item in value.items()}
        if len(named) < len(value):
            raise TypeError("Two of a map's keys have the same text, such as 7 and '7'")
        if len(named) == 1 and isinstance(text := named.get("$bytes"), str):
            # The gateway would take the whole map for bytes.
            return {"$bytes": to_json(text.encode())}
        return named
    if _is_missing(value):
        return None
    if isinstance(value, date | time):
        return value.isoformat()
    if isinstance(value, timedelta):
        return _duration(value // timedelta(microseconds=1) * 1000 + getattr(value, "nanoseconds", 0))
    if isinstance(value, Decimal):
        return format(value, "f")
    if isinstance(value, UUID):
        return str(value)
    if isinstance(value, str | int | float):
        return value
    if hasattr(value, "dtype") and hasattr(value, "tolist"):
        return _from_array(value)
    if hasattr(value, "tolist"):
        return to_json(value.tolist())
    raise TypeError(f"A {type(value).__name__} can't be sent to Tarn")


def to_base64(value: bytes | bytearray | memoryview) -> str:
    return base64.b64encode(value).decode()


def _name(name: object) -> str:
    """JSON would write None as "null", and True as "true"."""
    if isinstance(name, bytes):
        return name.decode()
    if isinstance(name, str):
        return name
    number = to_json(name)
    if type(number) is not int:
        raise TypeError(f"A field's name or a map's key must be text or an integer, not {name!r}")
    return str(number)


def _is_missing(value: object) -> bool:
    """pandas's NaT passes for a datetime. It is known by name here, since pandas may not be installed."""
    return type(value).__name__ in ("NaTType", "NAType")


def _duration(nanos: int) -> str:
    seconds, fraction = divmod(abs(nanos), 10**9)
    return f"PT{'-' if nanos < 0 else ''}{seconds}.{fraction:09}S"


def _from_array(value: Any) -> Any:
    """NumPy's arrays and scalars, and pandas's series. NumPy would hand out a fine time as a bare count."""
    kind = getattr(value.dtype, "kind", "O")
    if kind not in "Mm" or hasattr(value, "to_numpy"):
        plain = value.tolist()
        if type(plain) is type(value):
            raise TypeError(f"A {type(value).__name__} can't be sent to Tarn")
        return to_json(plain)
    if value.ndim > 0:
        return [to_json(item) for item in value]
    if not isinstance(plain := value.tolist(), int):
        return to_json(plain)
    if kind == "M":
        return str(value)
    if value.dtype != "timedelta64[ns]":
        raise TypeError(f"A {value.dtype} can't be sent to Tarn")
    return _duration(plain)
