"""The HTTP API without any I/O: each call is a request to send, and a way to read its answer."""

from __future__ import annotations

import base64
import builtins
import json
import math
import time
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime, timedelta
from itertools import zip_longest
from typing import TYPE_CHECKING, Any, Generic, TypeVar
from urllib.parse import quote

from ._errors import TarnError
from ._http import Message, Response
from ._types import (
    Add,
    Append,
    Arrays,
    Batch,
    ChangedRow,
    Changes,
    Delete,
    Key,
    Keys,
    Metric,
    Prefix,
    Put,
    Ranked,
    Ranking,
    ReadOptions,
    Record,
    Set,
    Trace,
    V,
    Value,
    Write,
)
from ._values import to_base64, to_json

if TYPE_CHECKING:
    from typing_extensions import Unpack

T = TypeVar("T")
Document = dict[str, Any]

JSON = "application/json"
ARROW = "application/vnd.apache.arrow.stream"

_ENCODER = json.JSONEncoder(separators=(",", ":"))
# A gateway gives up a little before its caller does, so that its error and its trace still arrive.
_GATEWAYS_SHARE = 0.9
_PATIENCE_S = 0.5
_ON_THE_DATASET = {"describe": "GET", "define": "PUT", "drop": "DELETE"}
_METHODS = {**_ON_THE_DATASET, "datasets": "GET", "versions": "GET", "erasures": "GET"}
# The member by which a gateway's answer is known, where it isn't "session".
_SESSIONLESS = {
    "describe": "revision",
    "define": "dataset",
    "settings": "dataset",
    "drop": "deleted",
    "cut": "cut",
    "changes": "next",
    "datasets": "datasets",
    "versions": "versions",
    "activate": "version",
    "abort": "aborted",
    "rollback": "version",
    "grow": "partitions",
    "erasures": "purged",
}


@dataclass(frozen=True)
class Call(Generic[T]):
    """One request on one dataset. If it asks for Arrow, `read_arrow` makes documents of the answer."""

    dataset: str
    action: str
    body: Document
    parse: Callable[[Document], T]
    read_arrow: Callable[[bytes], list[Document]] | None = None
    revision: str | None = None
    collection: str = "datasets"
    timeout_s: float | None = None

    @property
    def needs_revision(self) -> bool:
        return self.action in ("define", "settings", "drop")

    def read_revision(self) -> Call[str | None]:
        return Call(self.dataset, "describe", {}, lambda reply: reply["revision"])

    @property
    def takes_session(self) -> bool:
        return self.action not in _SESSIONLESS

    def then(self, change: Callable[[T], Any]) -> Call[Any]:
        return replace(self, parse=lambda reply: change(self.parse(reply)))


@dataclass(frozen=True)
class Request:
    """One call, or several gets that travel together, each with its session's token or None."""

    calls: Sequence[Call[Any]]
    tokens: Sequence[str | None]
    started: float = field(default_factory=lambda: time.monotonic())

    def left_s(self) -> float | None:
        """Of the call's own timeout, if it has one."""
        timeout_s = self.calls[0].timeout_s
        return None if timeout_s is None else max(0.0, self.started + timeout_s - time.monotonic())

    def wait_s(self) -> float:
        """What is left of a wait for changes."""
        return max(0.0, self.started + float(self.calls[0].body.get("wait_ms", 0)) / 1000 - time.monotonic())

    @property
    def writes(self) -> bool:
        return self.calls[0].action in ("write", "erase", "drop", "activate", "abort", "rollback", "grow")

    def message(self, has_stand_in: bool) -> Message:
        first = self.calls[0]
        accept = ARROW if first.read_arrow else JSON
        method = _METHODS.get(first.action, "POST")
        content = b"" if method == "GET" else self._content()
        condition = first.revision and f'"{first.revision}"'
        changes, left_s = self.writes or first.needs_revision, self.left_s()
        timeout_s, wait_s = None if left_s is None else max(left_s, 0.001), self.wait_s()
        # A silence and a probe leave half of the time to the next gateway.
        patience_s = min(_PATIENCE_S, max(0.001, ((timeout_s or math.inf) - wait_s) / 4))
        message = Message(method, self._path(), accept, content, condition, changes, timeout_s, wait_s)
        return message._replace(patience_s=patience_s) if has_stand_in and not changes else message

    def _path(self) -> str:
        first = self.calls[0]
        if first.action == "datasets":
            return "/v1/datasets"
        action = "" if first.action in _ON_THE_DATASET else f"/{first.action}"
        if first.action == "erasures":
            action += f"/{first.body['erasure']}"
        if len(self.calls) > 1:
            return "/v1/get"
        return f"/v1/{first.collection}/{quote(first.dataset, safe='')}{action}"

    def _content(self) -> bytes:
        left_s, wait_ms = self.left_s(), round(self.wait_s() * 1000)
        waiting = {"wait_ms": wait_ms} if "wait_ms" in self.calls[0].body else {}
        timeout_ms = None if left_s is None else max(1, int((left_s * 1000 - wait_ms) * _GATEWAYS_SHARE))
        bodies = [
            _without_none(**call.body | waiting, session=token, timeout_ms=timeout_ms)
            for call, token in zip(self.calls, self.tokens, strict=True)
        ]
        gets = [{"dataset": call.dataset, **body} for call, body in zip(self.calls, bodies, strict=True)]
        return _ENCODER.encode({"gets": gets} if len(gets) > 1 else bodies[0]).encode()

    def replies(self, response: Response) -> list[Document] | None:
        """One for each call, or None for an error. Raises ValueError, KeyError or TypeError if it is no gateway's."""
        status, content = response
        if status // 100 != 2:
            # A name without a dataset has a revision too. A gateway of release 0.3.0 has none, and asks for none.
            if self.calls[0].action != "describe" or status not in (404, 405):
                return None
            document = json.loads(content)
            if status == 405 and "error" in document:
                return [{"revision": None}]
            return [document] if "revision" in document else None
        if read_arrow := self.calls[0].read_arrow:
            replies = read_arrow(content)
        else:
            document = json.loads(content)
            replies = document["results"] if len(self.calls) > 1 else [document]
        member = _SESSIONLESS.get(self.calls[0].action, "session")
        if len(replies) != len(self.calls) or not all(member in reply for reply in replies):
            raise ValueError("Not a gateway's answer")
        return replies


@dataclass(frozen=True)
class Calls(Generic[V]):
    """The calls on one dataset. `Dataset` and `AsyncDataset` take their methods from these."""

    name: str
    encode_key: Callable[[Any], Any]
    encode_value: Callable[[Any], Any]
    decode_value: Callable[[Any], V]
    push: str | None = None

    def get(self, key: Key, *, fields: Sequence[str] | None = None, **options: Unpack[ReadOptions]) -> Call[Value[V]]:
        return self.get_many([key], fields=fields, **options).then(
            lambda many: Value(many.values[0], many.version, many.lag_ms, many.label, many.trace)
        )

    def get_many(
        self, keys: Keys, *, fields: Sequence[str] | None = None, **options: Unpack[ReadOptions]
    ) -> Call[Batch[V]]:
        body = {**self._rows(keys), "fields": to_json(fields)}
        return self._read("get", body, options, lambda reply: _batch(reply, "values", self.decode_value))

    def list(
        self,
        prefix: Key,
        *,
        order_by: str | None = None,
        limit: int | None = None,
        fields: Sequence[str] | None = None,
        **options: Unpack[ReadOptions],
    ) -> Call[Batch[V]]:
        """The rows whose keys begin with the prefix, with their `keys`. Other reads take a `Prefix` for that."""
        return self.get_many(Prefix(prefix, order_by, limit), fields=fields, **options)

    def get_arrays(
        self, keys: Keys, fields: Sequence[str] | None = None, **options: Unpack[ReadOptions]
    ) -> Call[Arrays]:
        """A NumPy array for each field, with a row for each key. It needs pyarrow and NumPy."""
        from ._arrays import read_arrays

        def parse(reply: Document) -> Arrays:
            return Arrays(reply["arrays"], reply["found"], *_about(reply), _keys_of(reply))

        return self._read("get", {**self._rows(keys), "fields": to_json(fields)}, options, parse, read_arrays)

    def get_table(self, keys: Keys, fields: Sequence[str] | None = None, **options: Unpack[ReadOptions]) -> Call[Any]:
        """A pyarrow Table with a row for each key. Its schema's metadata has the version and the lag."""
        from ._arrays import read_tables

        body = {**self._rows(keys), "fields": to_json(fields)}
        return self._read("get", body, options, lambda reply: reply["table"], read_tables)

    def score(
        self,
        keys: Keys,
        field: str,
        query: Iterable[float],
        metric: Metric = "dot",
        **options: Unpack[ReadOptions],
    ) -> Call[Batch[float]]:
        """Has the servers score each key's vector field against the query."""
        body = {**self._rows(keys), **_query(field, query, metric)}
        return self._read("score", body, options, lambda reply: _batch(reply, "scores", float))

    def top(
        self,
        k: int,
        keys: Keys,
        field: str,
        query: Iterable[float],
        metric: Metric = "dot",
        *,
        fields: Sequence[str] | None = None,
        **options: Unpack[ReadOptions],
    ) -> Call[Ranking]:
        """The k keys with the highest scores, each with these fields as its `value`."""
        candidates = keys if isinstance(keys, Prefix) else _listed(keys)

        def key_of(item: Document) -> Key:
            key: Key = tuple(item["key"]) if isinstance(candidates, Prefix) else candidates[item["index"]]
            return key

        body = {
            **self._rows(candidates),
            **_query(field, query, metric),
            "top_k": to_json(k),
            "fields": to_json(fields),
        }
        return self._read("score", body, options, lambda reply: _ranking(reply, key_of))

    def changes(
        self,
        after: str | None = None,
        *,
        part: tuple[int, int] | None = None,
        wait: float = 0,
        timeout: float = 10,
    ) -> Call[Changes[V]]:
        """The rows that have changed since an answer's `next`, or else a reset and the start of a snapshot.

        `part=(3, 16)` is the fourth of 16 shares of the keys. It waits up to `wait` seconds for a change, and
        `timeout` seconds longer for an answer.
        """

        def row(item: Document) -> ChangedRow[V]:
            key, value = item.get("key"), item["value"]
            return ChangedRow(
                item["id"],
                tuple(key) if isinstance(key, builtins.list) else key,
                None if value is None else self.decode_value(value),
                "error" in item,
            )

        def parse(reply: Document) -> Changes[V]:
            rows = [row(item) for item in reply["rows"]]
            return Changes(reply["reset"], rows, reply["next"], reply["more"], reply["version"], reply["lag_ms"])

        if not (0 <= wait <= 30 and 0 < timeout <= 3600):
            raise ValueError(f"A wait is 0 to 30 seconds and a timeout over 0 to 3600, not {wait} and {timeout}")
        body = {"from": after, "part": to_json(part), "wait_ms": int(wait * 1000)}
        return Call(self.name, "changes", body, parse, timeout_s=wait + timeout)

    def put(self, key: Key, value: Mapping[str, Any] | bytes, *, id: str | None = None) -> Call[None]:
        return self.write([Put(key, value, id=id)])

    def set(self, key: Key, fields: Mapping[str, Any], *, id: str | None = None) -> Call[None]:
        """Replaces these fields, and keeps the others."""
        return self.write([Set(key, fields, id=id)])

    def delete(self, key: Key, *, at: Any = None, id: str | None = None) -> Call[None]:
        return self.write([Delete(key, at=at, id=id)])

    def add(
        self, key: Key, amounts: Mapping[str, Any], *, at: datetime | None = None, id: str | None = None
    ) -> Call[None]:
        """Adds to these numbers."""
        return self.write([Add(key, amounts, at=at, id=id)])

    def append(
        self, key: Key, items: Mapping[str, Any], keep_last: int, *, at: datetime | None = None, id: str | None = None
    ) -> Call[None]:
        """Appends to these lists, each of which then keeps its last so many items."""
        return self.write([Append(key, items, keep_last, at=at, id=id)])

    def write(self, writes: Iterable[Write]) -> Call[None]:
        """One bad write refuses them all. They are not saved atomically."""
        body = {
            "writes": [
                {
                    "key": self.encode_key(write.key),
                    **_without_none(id=write.id, label=write.label),
                    **self._change(write),
                }
                for write in writes
            ]
        }
        return Call(self.name, "write", body, lambda reply: None)

    def erase(self, keys: Iterable[Key] = (), *, prefixes: Iterable[Key] = (), only: bool = False) -> Call[int]:
        """Erases these keys, and all that begin with these `place_by` columns, for good. Returns a number.

        It warns of other datasets with the same key columns, unless `only` says that you have seen to those.
        """

        def number(reply: Document) -> int:
            if not only and (others := reply.get("same_key_in")):
                warnings.warn(
                    f"The keys are erased in {self.name}, but not in these datasets with the same key columns: "
                    f"{', '.join(others)}. Erase them wherever a job may have copied the rows, and pass only=True",
                    stacklevel=2,
                )
            return int(reply["erasure"])

        body = {
            "keys": [self.encode_key(key) for key in _listed(keys)],
            "prefixes": [self.encode_key(prefix) for prefix in _listed(prefixes)],
        }
        return Call(self.name, "erase", body, number)

    def erasure(self, number: int) -> Call[Document]:
        """Whether that erasure's bytes are `purged` from the disks, and otherwise what it is `waiting_for`."""
        return Call(self.name, "erasures", {"erasure": int(number)}, lambda reply: reply)

    def cut(self) -> Call[str]:
        """Where the stream ends now. It is right as a push's as-of only if the job's input has every earlier write."""
        return Call(self.name, "cut", {}, lambda reply: str(reply["cut"]))

    def versions(self) -> Call[Document]:
        """The current `version`, the kept `versions`, and the `pushes` that are running, held or aborted."""
        return Call(self.name, "versions", {}, lambda reply: reply)

    def activate(
        self,
        push: str | None = None,
        *,
        label: str | None = None,
        canary: str | None = None,
        if_version: int | None = None,
    ) -> Call[int]:
        """Serves a held push or a canary, and returns its version. With `canary`, only that region serves it."""
        body = {"push": push or self.push, "label": label, "canary": canary, "if_version": to_json(if_version)}
        return Call(self.name, "activate", body, lambda reply: int(reply["version"]))

    def abort(self, push: str | None = None, *, if_version: int | None = None) -> Call[str]:
        """Discards a push that is held, a canary, or still running, and returns its id."""
        body = {"push": push or self.push, "if_version": to_json(if_version)}
        return Call(self.name, "abort", body, lambda reply: str(reply["aborted"]))

    def rollback(self, to: int | None = None, *, if_version: int | None = None) -> Call[int]:
        """Serves the previous push or a kept version again. With `if_version`, a repeat can't go back further."""
        body = {"to": to_json(to), "if_version": to_json(if_version)}
        return Call(self.name, "rollback", body, lambda reply: int(reply["version"]))

    def grow(self, partitions: int) -> Call[int]:
        """Doubles the partitions once or more, and waits until reads go to them. It is safe to repeat."""
        return Call(self.name, "grow", {"partitions": to_json(partitions)}, lambda reply: int(reply["partitions"]))

    def define(
        self,
        key: Sequence[str] | None,
        schema: Mapping[str, Any] | None = None,
        *,
        order_by: str | None = None,
        partitions: int | None = None,
        place_by: Sequence[str] | None = None,
        ttl: timedelta | None = None,
    ) -> Call[None]:
        """Creates the dataset, or gives the one that exists this Avro schema. One of bytes has None for its key."""
        body = {"key": key, "bytes": key is None, "schema": schema, "order_by": order_by, "partitions": partitions}
        return Call(self.name, "define", {**body, "place_by": place_by, "ttl_ms": _ms(ttl)}, lambda reply: None)

    def configure(
        self,
        *,
        keep: int | None = None,
        checkpoint: timedelta | None = None,
        retire_after: timedelta | None = None,
        home: str | None = None,
    ) -> Call[None]:
        """Changes the given settings, as `tarn dataset set` does."""
        ages = {"checkpoint_ms": _ms(checkpoint), "retire_after_ms": _ms(retire_after)}
        body = {"keep": to_json(keep), "home": home, **ages}
        return Call(self.name, "settings", body, lambda reply: None)

    def drop(self) -> Call[None]:
        """Deletes the dataset and all its data, for good."""
        return Call(self.name, "drop", {"confirm": True}, lambda reply: None)

    def _read(
        self,
        action: str,
        body: Document,
        options: ReadOptions,
        parse: Callable[[Document], T],
        read_arrow: Callable[[bytes], builtins.list[Document]] | None = None,
    ) -> Call[T]:
        if unknown := options.keys() - ReadOptions.__optional_keys__:
            raise TypeError(f"A read takes no argument {min(unknown)!r}")
        timeout_s = options.get("timeout")
        if timeout_s is not None and not 0 < timeout_s <= 3600:
            raise ValueError(f"A read's timeout must be over 0 and at most 3600 seconds, not {timeout_s}")
        named = {"push": self.push, "version": to_json(options.get("version")), "label": options.get("label")}
        body = {**body, **named, "trace": options.get("trace") or None}
        action = "list" if action == "get" and "prefix" in body else action
        return Call(self.name, action, body, parse, read_arrow, timeout_s=timeout_s)

    def _rows(self, keys: Keys) -> Document:
        if isinstance(keys, Prefix):
            return {"prefix": self.encode_key(keys.columns), "order_by": keys.order_by, "limit": to_json(keys.limit)}
        listed = _listed(keys)
        plain = {int, str}.issuperset(map(type, listed))
        return {"keys": listed if plain else [self.encode_key(key) for key in listed]}

    def _change(self, write: Write) -> Document:
        if isinstance(write, Put):
            return {"value": self.encode_value(write.value)}
        if isinstance(write, Set):
            return {"set": to_json(write.fields)}
        if isinstance(write, Delete):
            return _without_none(delete=True, at=to_json(write.at))
        if isinstance(write, Add):
            return _without_none(add=to_json(write.amounts), at=to_json(write.at))
        if isinstance(write, Append):
            return _without_none(append=to_json(write.items), keep_last=to_json(write.keep_last), at=to_json(write.at))
        raise TypeError(f"A {type(write).__name__} is not a write")


def record_calls(name: str) -> Calls[Record]:
    def decode(value: Any) -> Record:
        if not isinstance(value, dict):
            raise TarnError("INVALID", f"Dataset {name} holds opaque bytes: use raw()")
        return value

    return Calls(name, to_json, to_json, decode)


def raw_calls(name: str) -> Calls[bytes]:
    def encode_key(key: Any) -> Any:
        return {"base64": to_base64(key)} if isinstance(key, bytes | bytearray | memoryview) else to_json(key)

    def decode(value: Any) -> bytes:
        if not isinstance(value, str):
            raise TarnError("INVALID", f"Dataset {name} holds records: use records()")
        return base64.b64decode(value)

    return Calls(name, encode_key, to_base64, decode)


def _listed(keys: Any) -> list[Any]:
    if isinstance(keys, str | bytes):
        raise TypeError("keys must be a collection of keys, not one key")
    is_integers = getattr(getattr(keys, "dtype", None), "kind", "O") in "iu"
    return list(keys.tolist() if is_integers else keys)


def _batch(reply: Document, member: str, decode: Callable[[Any], T]) -> Batch[T]:
    values = [None if item is None else decode(item) for item in reply[member]]
    return Batch(values, *_about(reply), _keys_of(reply))


def _ranking(reply: Document, key_of: Callable[[Document], Key]) -> Ranking:
    ranked = zip_longest(reply["top"], reply.get("values", ()))
    return Ranking([Ranked(key_of(item), float(item["score"]), value) for item, value in ranked], *_about(reply))


def _about(reply: Document) -> tuple[int, int, str | None, Trace | None]:
    return reply["version"], reply["lag_ms"], reply.get("label"), reply.get("trace")


def _keys_of(reply: Document) -> list[tuple[Any, ...]]:
    return [tuple(key) for key in reply.get("keys", ())]


def _query(field: str, query: Iterable[float], metric: Metric) -> Document:
    return {"field": field, "query": to_json(list(query)), "metric": metric}


def _ms(age: timedelta | None) -> int | None:
    return None if age is None else age // timedelta(milliseconds=1)


def _without_none(**members: Any) -> Document:
    return {name: value for name, value in members.items() if value is not None}
