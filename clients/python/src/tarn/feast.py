"""A Feast online store. In feature_store.yaml, its type is tarn.feast.TarnOnlineStore.

Each feature view is a dataset, PROJECT.VIEW, ordered by event time and then by time of creation. A feature is a column
that holds Feast's own encoding of its value, so every type comes back exactly.
"""

import asyncio
import threading
import time
from binascii import a2b_base64
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from functools import partial
from types import FunctionType, SimpleNamespace
from typing import Any, Literal, TypeVar

from feast.infra.key_encoding_utils import serialize_entity_key
from feast.infra.online_stores.online_store import OnlineStore
from feast.infra.supported_async_methods import SupportedAsyncMethods
from feast.protos.feast.types.Value_pb2 import Value
from feast.repo_config import FeastConfigBaseModel, RepoConfig
from pandas import isna

from . import AsyncClient, Batch, Client, Credentials, Put, Record, Session, TarnError
from ._owners import Owned, this_process

T = TypeVar("T")
Row = tuple[datetime | None, dict[str, Value] | None]
_Rows = list[tuple[bytes, dict[str, Any]]]

_KEY = "_entity_key"
_TIME = "_event_micros"
_CREATED = "_created_micros"
_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_KEYS_PER_GET = 10_000
_GETS_PER_CALL = 1_000
_KEYS_PER_CALL = 100_000
_WRITE_ROWS = 2_000
_WRITE_BYTES = 2 << 20
_OVERLOAD_PAUSES_S = (0.5, 1, 2, 4, 8, 16)
# How a gateway refuses a session for good: the dataset was made again, or an operator has accepted a loss.
_ENDED_SESSIONS = ("The session is not from dataset {},", "was shortened before the log lost data of {}. ")


class TarnOnlineStoreConfig(FeastConfigBaseModel):
    type: Literal["tarn.feast.TarnOnlineStore"] = "tarn.feast.TarnOnlineStore"
    gateways: list[str]
    """Nearest first."""
    password_file: str | None = None
    ca_file: str | None = None
    partitions: int | None = None
    """Of each new feature view's dataset."""


@dataclass
class _Read:
    view: Any
    keys: list[bytes]
    features: list[str]
    rows: list[Row] = field(default_factory=list)


@dataclass
class _Gathering:
    """The reads of one request. Feast starts one task for each view, and the first of them fetches for all."""

    may_block: bool
    reads: list[_Read] = field(default_factory=list)
    fetched: "asyncio.Future[None] | None" = None

    def take(self) -> list[_Read]:
        reads, self.reads, self.fetched = self.reads, [], None
        return reads


class _RequestRegistry:
    """Feast asks its registry for a view's entities once for each feature, and each time builds them anew."""

    def __init__(self, registry: Any) -> None:
        self._registry = registry
        self._entities: dict[tuple[str, str], Any] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._registry, name)

    def get_entity(self, name: str, project: str, allow_cache: bool = False) -> Any:
        if (name, project) not in self._entities:
            self._entities[name, project] = self._registry.get_entity(name, project, allow_cache)
        return self._entities[name, project]


_gathering: ContextVar[_Gathering | None] = ContextVar("gathering", default=None)
# Of the answers for the request that is under way.
_lags_ms: ContextVar[list[int] | None] = ContextVar("lags_ms", default=None)


class _Link:
    """A process's client of one cluster, and its sessions. Each FeatureStore makes an online store of its own."""

    def __init__(self, client: Client, async_client: AsyncClient) -> None:
        self.client = client
        self._async_client = async_client
        self._lock = threading.Lock()
        # A replica can lag for any time, so a session is kept for as long as the process lives.
        self._written: dict[str, Session[Any]] = {}

    async def write(self, name: str, rows: _Rows) -> None:
        """It blocks."""
        with self._lock:
            session = self._written.setdefault(name, self.client.records(name).session())
        _write(session, rows)

    async def in_sessions(self, names: Sequence[str], call: Callable[[], Awaitable[T]]) -> T:
        """The call is made again without the sessions that have been refused for good."""
        used = {name: self._written.get(name) for name in names}
        try:
            return await call()
        except TarnError as error:
            ended = [name for name in used if any(words.format(name) in error.message for words in _ENDED_SESSIONS)]
            with self._lock:
                for name in ended:
                    if self._written.get(name) is used[name]:
                        self.forget(name)
            if not ended or all(self._written.get(name) is session for name, session in used.items()):
                raise
        return await self.in_sessions(names, call)

    async def get_many(self, gets: list[tuple[str, list[bytes], list[str]]], may_block: bool) -> list[Batch[Any]]:
        """A thread can't be cancelled, so threads would all go on waiting for a frozen gateway."""
        client = self.client if may_block else self._async_client
        reads = [(self._reader(client, name), keys, fields) for name, keys, fields in gets]
        return self.client.get_many(reads) if may_block else await self._async_client.get_many(reads)

    def _reader(self, client: Client | AsyncClient, name: str) -> Any:
        """It shows what this process has written."""
        dataset, session = client.records(name), self._written.get(name)
        return dataset.session(session.token) if session else dataset

    def forget(self, name: str) -> None:
        self._written.pop(name, None)


_links: Owned[dict[tuple[object, ...], _Link]] = Owned(this_process, dict)


class TarnOnlineStore(OnlineStore):
    @property
    def async_supported(self) -> SupportedAsyncMethods:
        return SupportedAsyncMethods(read=True, write=False)

    def update(
        self,
        config: RepoConfig,
        tables_to_delete: Sequence[Any],
        tables_to_keep: Sequence[Any],
        entities_to_delete: Sequence[Any],
        entities_to_keep: Sequence[Any],
        partial: bool,
    ) -> None:
        self.teardown(config, tables_to_delete, entities_to_delete)
        self._for_each(config, self._define, tables_to_keep)

    def teardown(self, config: RepoConfig, tables: Sequence[Any], entities: Sequence[Any]) -> None:
        self._for_each(config, self._delete, tables)

    def online_write_batch(
        self, config: RepoConfig, table: Any, data: list[Any], progress: Callable[[int], Any] | None
    ) -> None:
        link, name = self._link(config), _dataset(config, table)
        for rows in _batches(config, table, data):
            _in_turns(link.in_sessions([name], partial(link.write, name, rows)))
            if progress:
                progress(len(rows))

    def online_read(
        self, config: RepoConfig, table: Any, entity_keys: list[Any], requested_features: list[str] | None = None
    ) -> list[Row]:
        read = _read(config, table, entity_keys, requested_features)
        _in_turns(self._fetch(config, _Gathering(may_block=True, reads=[read])))
        return read.rows

    async def online_read_async(
        self, config: RepoConfig, table: Any, entity_keys: list[Any], requested_features: list[str] | None = None
    ) -> list[Row]:
        gathering = _gathering.get() or _Gathering(may_block=False)
        read = _read(config, table, entity_keys, requested_features)
        gathering.reads.append(read)
        if gathering.may_block:
            # The other views add their reads meanwhile.
            await asyncio.sleep(0)
            await self._fetch(config, gathering)
        else:
            if gathering.fetched is None:
                # It starts after the tasks of the other views, which were made before it.
                gathering.fetched = asyncio.ensure_future(self._fetch(config, gathering))
            await gathering.fetched
        return read.rows

    def get_online_features(
        self, config: RepoConfig, features: Any, entity_rows: Any, registry: Any, *args: Any, **kwargs: Any
    ) -> Any:
        """It goes through Feast's async path, which alone asks for all views before it needs the first answer."""
        request = self, config, features, entity_rows, _RequestRegistry(registry), *args
        return _in_turns(_gather(True, _get_without_a_loop(*request, **kwargs)))[0]

    async def get_online_features_async(
        self, config: RepoConfig, features: Any, entity_rows: Any, registry: Any, *args: Any, **kwargs: Any
    ) -> Any:
        request = config, features, entity_rows, _RequestRegistry(registry), *args
        return await _gather(False, super().get_online_features_async(*request, **kwargs))

    async def _fetch(self, config: RepoConfig, gathering: _Gathering) -> None:
        for call in _calls(gathering.take()):
            await self._get(config, call, gathering.may_block)

    async def _get(self, config: RepoConfig, call: list[tuple[_Read, list[bytes]]], may_block: bool) -> None:
        link = self._link(config)
        gets = [(_dataset(config, read.view), keys, [_TIME, *read.features]) for read, keys in call]
        try:
            batches = await link.in_sessions([name for name, _, _ in gets], partial(link.get_many, gets, may_block))
        except TarnError as error:
            if error.code != "TOO_LARGE" or sum(len(keys) for _, keys in call) == 1:
                raise
            for half in _halves(call):
                await self._get(config, half, may_block)
            return
        for (read, _), batch in zip(call, batches, strict=True):
            read.rows.extend([_row(record, read.features) for record in batch.values])
            if (lags_ms := _lags_ms.get()) is not None:
                lags_ms.append(batch.lag_ms)

    def _define(self, config: RepoConfig, view: Any) -> None:
        fields: list[dict[str, Any]] = [
            {"name": _KEY, "type": "bytes"},
            {"name": _TIME, "type": "long", "tarn.ties": _CREATED},
            {"name": _CREATED, "type": ["null", "long"], "default": None},
        ]
        features = [{"name": feature.name, "type": ["null", "bytes"]} for feature in view.features]
        schema = {"type": "record", "name": "Features", "fields": fields + features}
        dataset = self._link(config).client.records(_dataset(config, view))
        try:
            dataset.define([_KEY], schema, order_by=_TIME, partitions=config.online_store.partitions)
        except TarnError as error:
            if error.code != "CONFLICT" or not config.online_store.partitions:
                raise
            # The count is only for new views.
            dataset.define([_KEY], schema, order_by=_TIME)

    def _delete(self, config: RepoConfig, view: Any) -> None:
        self._link(config).forget(_dataset(config, view))
        try:
            self._link(config).client.records(_dataset(config, view)).drop()
        except TarnError as error:
            if error.code != "NOT_FOUND":
                raise

    def _for_each(self, config: RepoConfig, step: Callable[[RepoConfig, Any], None], views: Sequence[Any]) -> None:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda view: step(config, view), views))

    def _link(self, config: RepoConfig) -> _Link:
        options, links = config.online_store, _links.get()
        key = options.password_file, options.ca_file, *options.gateways
        if key not in links:
            if (options.password_file is None) != (options.ca_file is None):
                raise ValueError("Give both password_file and ca_file, or neither")
            credentials = options.password_file and Credentials(options.password_file, options.ca_file)
            client = Client(options.gateways, credentials=credentials)
            links.setdefault(key, _Link(client, AsyncClient(options.gateways, credentials=credentials)))
        return links[key]


async def _gather(may_block: bool, request: Coroutine[Any, Any, Any]) -> Any:
    lags_ms: list[int] = []
    outer, outer_lags = _gathering.set(_Gathering(may_block)), _lags_ms.set(lags_ms)
    try:
        response = await request
    finally:
        _gathering.reset(outer)
        _lags_ms.reset(outer_lags)
    response.lag_ms = max(lags_ms, default=0)
    return response


def _in_turns(*coroutines: Coroutine[Any, Any, T]) -> list[T]:
    """Runs coroutines that wait for nothing but their next turn."""
    results: dict[int, T] = {}
    try:
        while len(results) < len(coroutines):
            for place, coroutine in enumerate(coroutines):
                if place not in results:
                    try:
                        coroutine.send(None)
                    except StopIteration as end:
                        results[place] = end.value
    finally:
        for coroutine in coroutines:
            coroutine.close()
    return [results[place] for place in range(len(coroutines))]


def _without_a_loop(function: Any) -> Callable[..., Coroutine[Any, Any, Any]]:
    """A copy of one of Feast's functions, in which `asyncio.gather` needs no event loop.

    A blocking call can't start one: a notebook's thread has its own, and under gevent all callers share a thread.
    """

    async def gather(*coroutines: Coroutine[Any, Any, T]) -> list[T]:
        return _in_turns(*coroutines)

    names = {**function.__globals__, "asyncio": SimpleNamespace(gather=gather)}
    return FunctionType(function.__code__, names, argdefs=function.__defaults__, closure=function.__closure__)


_get_without_a_loop = _without_a_loop(OnlineStore.get_online_features_async)


def _dataset(config: RepoConfig, view: Any) -> str:
    return f"{config.project}.{view.name}"


def _key(config: RepoConfig, entity_key: Any) -> bytes:
    return serialize_entity_key(entity_key, config.entity_key_serialization_version)


def _read(config: RepoConfig, view: Any, entity_keys: list[Any], features: list[str] | None) -> _Read:
    keys = [_key(config, key) for key in entity_keys]
    return _Read(view, keys, list(dict.fromkeys(features or (feature.name for feature in view.features))))


def _calls(reads: list[_Read]) -> Iterator[list[tuple[_Read, list[bytes]]]]:
    """One call, unless the reads are past a gateway's limits."""
    call: list[tuple[_Read, list[bytes]]] = []
    count = 0
    for read in reads:
        for start in range(0, len(read.keys), _KEYS_PER_GET):
            keys = read.keys[start : start + _KEYS_PER_GET]
            if count + len(keys) > _KEYS_PER_CALL or len(call) == _GETS_PER_CALL:
                yield call
                call, count = [], 0
            call.append((read, keys))
            count += len(keys)
    if call:
        yield call


def _halves(call: list[tuple[_Read, list[bytes]]]) -> list[list[tuple[_Read, list[bytes]]]]:
    if len(call) > 1:
        return [call[: len(call) // 2], call[len(call) // 2 :]]
    read, keys = call[0]
    return [[(read, keys[: len(keys) // 2])], [(read, keys[len(keys) // 2 :])]]


def _row(record: Record | None, features: list[str]) -> Row:
    """Rows come as JSON, which is faster than Arrow where each value must become an object anyway."""
    if record is None:
        return None, None
    values = {name: Value.FromString(a2b_base64(text)) for name in features if (text := record[name]) is not None}
    return _EPOCH + timedelta(microseconds=record[_TIME]), values


def _batches(config: RepoConfig, view: Any, data: list[Any]) -> Iterator[_Rows]:
    # Feast passes an on-demand view its inputs too.
    kept = {feature.name for feature in view.features} if getattr(view, "write_to_online_store", False) else None
    rows: _Rows = []
    size = 0
    for entity_key, values, event_time, created in data:
        row = {name: value.SerializeToString() for name, value in values.items() if kept is None or name in kept}
        size += sum(len(name) + len(value) for name, value in row.items())
        row[_TIME] = _micros(event_time)
        if not isna(created):
            row[_CREATED] = _micros(created)
        rows.append((_key(config, entity_key), row))
        if len(rows) == _WRITE_ROWS or size >= _WRITE_BYTES:
            yield rows
            rows, size = [], 0
    if rows:
        yield rows


def _micros(moment: datetime) -> int:
    """Feast takes a time without a zone for UTC."""
    return ((moment if moment.tzinfo else moment.replace(tzinfo=timezone.utc)) - _EPOCH) // timedelta(microseconds=1)


def _write(session: Session[Any], rows: _Rows) -> None:
    try:
        _write_patiently(session, [Put(key, row) for key, row in rows])
    except TarnError as error:
        if error.code != "INVALID" or f"'{_CREATED}' is not in the schema" not in str(error):
            raise
        # An earlier release applied the view.
        for _, row in rows:
            row.pop(_CREATED, None)
        _write_patiently(session, [Put(key, row) for key, row in rows])


def _write_patiently(session: Session[Any], puts: list[Put]) -> None:
    for pause in _OVERLOAD_PAUSES_S:
        try:
            return session.write(puts)
        except TarnError as error:
            if error.code != "OVERLOADED":
                raise
        time.sleep(pause)
    session.write(puts)
