from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date, datetime, time
from decimal import Decimal
from typing import Any, Generic, Literal, TypeAlias, TypedDict, TypeVar
from uuid import UUID

V = TypeVar("V")

KeyPart: TypeAlias = str | int | bytes | date | time | Decimal | UUID
Key: TypeAlias = KeyPart | Sequence[KeyPart]
Record: TypeAlias = dict[str, Any]
Metric: TypeAlias = Literal["dot", "cosine"]
Trace: TypeAlias = list[dict[str, Any]]


@dataclass(frozen=True)
class Prefix:
    """In place of a read's keys: all rows whose keys begin with these `place_by` columns.

    `order_by` names a field or a key column, with a minus before it for the highest first.
    """

    columns: Key
    order_by: str | None = None
    limit: int | None = None


Keys: TypeAlias = Iterable[Key] | Prefix


class ReadOptions(TypedDict, total=False):
    """The keywords that every read takes."""

    # Exactly this kept version, or the newest that has this label.
    version: int | None
    label: str | None
    # In seconds, for all of the call's attempts.
    timeout: float | None
    # The result, or the error, then has the times of each call to a server.
    trace: bool


@dataclass(frozen=True)
class Value(Generic[V]):
    """One key's value, or None if it is absent. Version and lag are as in Batch."""

    value: V | None
    version: int
    lag_ms: int
    label: str | None = None
    trace: Trace | None = field(default=None, repr=False)


@dataclass(frozen=True)
class Batch(Generic[V]):
    """Values in the order of the keys, all from one version. No saved change older than lag_ms is missing."""

    values: list[V | None]
    version: int
    lag_ms: int
    label: str | None = None
    trace: Trace | None = field(default=None, repr=False)
    # Of a prefix's rows.
    keys: list[tuple[Any, ...]] = field(default_factory=list)


@dataclass(frozen=True)
class ChangedRow(Generic[V]):
    """`id` is the same for every change of one key. A row that is gone has no `value`, and an erased one no `key`."""

    id: str
    # As JSON has it, and a tuple if it is composite.
    key: Any
    value: V | None
    # The row exists, but no read can return it whole.
    too_large: bool = False


@dataclass(frozen=True)
class Changes(Generic[V]):
    """On `reset`, drop your saved token and then all rows. Apply the `rows` by their ids, and then keep `next`."""

    reset: bool
    rows: list[ChangedRow[V]]
    next: str
    more: bool
    version: int
    lag_ms: int


@dataclass(frozen=True)
class Arrays:
    """NumPy arrays by field, each with a row for each key, and `found`, which says whether that key is present."""

    arrays: dict[str, Any]
    found: Any
    version: int
    lag_ms: int
    label: str | None = None
    trace: Trace | None = field(default=None, repr=False)
    # Of a prefix's rows.
    keys: list[tuple[Any, ...]] = field(default_factory=list)


@dataclass(frozen=True)
class Ranked:
    key: Key
    score: float
    value: Record | None = None


@dataclass(frozen=True)
class Ranking:
    """The highest scores, best first. Version and lag are as in Batch."""

    top: list[Ranked]
    version: int
    lag_ms: int
    label: str | None = None
    trace: Trace | None = field(default=None, repr=False)


@dataclass(frozen=True)
class _Change:
    """A write whose `id` its key has had within ten minutes changes nothing.

    One with a `label` counts only in versions that were pushed with it.
    """

    key: Key
    id: str | None = field(default=None, kw_only=True)
    label: str | None = field(default=None, kw_only=True)


@dataclass(frozen=True)
class Put(_Change):
    value: Mapping[str, Any] | bytes


@dataclass(frozen=True)
class Set(_Change):
    """Replaces these fields, and keeps the others."""

    fields: Mapping[str, Any]


@dataclass(frozen=True)
class Delete(_Change):
    """On a dataset with an order column, `at` is the delete's value there."""

    at: Any = field(default=None, kw_only=True)


@dataclass(frozen=True)
class Add(_Change):
    """Adds to these numbers. It doesn't count in a version that was pushed as of a later time than `at`."""

    amounts: Mapping[str, Any]
    at: datetime | None = field(default=None, kw_only=True)


@dataclass(frozen=True)
class Append(_Change):
    """Appends to these lists, each of which then keeps its last so many items. `at` is as in Add."""

    items: Mapping[str, Any]
    keep_last: int
    at: datetime | None = field(default=None, kw_only=True)


Write: TypeAlias = Put | Set | Delete | Add | Append
