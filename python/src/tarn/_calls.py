"""The HTTP API without any I/O, shared by the sync and async clients."""

import base64
import json
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import date, time
from decimal import Decimal
from typing import Any, Generic, TypeVar
from urllib.parse import quote
from uuid import UUID

from ._errors import TarnError
from ._types import Batch, Key, Metric, Put, Ranked, Ranking, Record, Set, V, Value, Write

T = TypeVar("T")
Document = dict[str, Any]

NEW_SESSION = ""


@dataclass(frozen=True)
class Call(Generic[T]):
    path: str
    body: Document
    parse: Callable[[Document], T]
    writes: bool = False

    def content(self, session: str | None) -> bytes:
        body = {name: value for name, value in {**self.body, "session": session}.items() if value is not None}
        return json.dumps(body, default=_to_json, separators=(",", ":")).encode()


@dataclass(frozen=True)
class Calls(Generic[V]):
    """The calls on one dataset."""

    name: str
    encode_key: Callable[[Key], object]
    decode_value: Callable[[Any], V]

    def get(self, key: Key, fields: Sequence[str] | None) -> Call[Value[V]]:
        many = self.get_many([key], fields)

        def parse(reply: Document) -> Value[V]:
            batch = many.parse(reply)
            return Value(batch.values[0], batch.version, batch.lag_ms)

        return Call(many.path, many.body, parse)

    def get_many(self, keys: Iterable[Key], fields: Sequence[str] | None) -> Call[Batch[V]]:
        body = {"keys": [self.encode_key(key) for key in _listed(keys)], "fields": fields}
        return Call(self._path("get"), body, lambda reply: _batch(reply, "values", self.decode_value))

    def score(self, keys: Iterable[Key], field: str, query: Iterable[float], metric: Metric) -> Call[Batch[float]]:
        encoded = [self.encode_key(key) for key in _listed(keys)]
        body = {"keys": encoded, "field": field, "query": list(query), "metric": metric}
        return Call(self._path("score"), body, lambda reply: _batch(reply, "scores", float))

    def top(self, k: int, keys: Iterable[Key], field: str, query: Iterable[float], metric: Metric) -> Call[Ranking]:
        candidates = _listed(keys)
        score = self.score(candidates, field, query, metric)

        def parse(reply: Document) -> Ranking:
            top = [Ranked(candidates[item["index"]], float(item["score"])) for item in reply["top"]]
            return Ranking(top, reply["version"], reply["lag_ms"])

        return Call(score.path, {**score.body, "top_k": k}, parse)

    def write(self, writes: Iterable[Write]) -> Call[None]:
        body = {"writes": [{"key": self.encode_key(write.key), **_change(write)} for write in writes]}
        return Call(self._path("write"), body, lambda reply: None, writes=True)

    def _path(self, call: str) -> str:
        return f"/v1/datasets/{quote(self.name, safe='')}/{call}"


def record_calls(name: str) -> Calls[Record]:
    def decode(value: Any) -> Record:
        if not isinstance(value, dict):
            raise TarnError("INVALID", f"Dataset {name} holds opaque bytes: use raw()")
        return value

    return Calls(name, lambda key: key, decode)


def raw_calls(name: str) -> Calls[bytes]:
    def decode(value: Any) -> bytes:
        if not isinstance(value, str):
            raise TarnError("INVALID", f"Dataset {name} holds records: use records()")
        return base64.b64decode(value)

    return Calls(name, lambda key: {"base64": key} if isinstance(key, bytes) else key, decode)


def _listed(keys: Iterable[Key]) -> list[Key]:
    if isinstance(keys, str | bytes):
        raise TypeError("keys must be a collection of keys, not one key")
    return list(keys)


def _batch(reply: Document, member: str, decode: Callable[[Any], T]) -> Batch[T]:
    return Batch([None if item is None else decode(item) for item in reply[member]], reply["version"], reply["lag_ms"])


def _change(write: Write) -> Document:
    if isinstance(write, Put):
        return {"value": write.value}
    return {"set": write.fields} if isinstance(write, Set) else {"delete": True}


def _to_json(value: Any) -> object:
    if isinstance(value, bytes | bytearray | memoryview):
        return base64.b64encode(value).decode()
    if isinstance(value, date | time):
        return value.isoformat()
    if isinstance(value, Decimal | UUID):
        return str(value)
    if isinstance(value, Mapping):
        return dict(value)
    if hasattr(value, "tolist"):  # NumPy's arrays and scalars
        return value.tolist()
    raise TypeError(f"A {type(value).__name__} can't be sent to Tarn")
