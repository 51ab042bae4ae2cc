"""Datasets and sessions. Their methods are those of `Calls`, sent through a blocking or an async client."""

from __future__ import annotations

import asyncio
import functools
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, asynccontextmanager, contextmanager, nullcontext
from dataclasses import replace
from typing import TYPE_CHECKING, Any, Concatenate, Generic, ParamSpec, TypeVar

from ._calls import Call, Calls, Document, Request, T
from ._errors import TarnError
from ._owners import Owned, this_loop, this_process
from ._types import Keys, ReadOptions, V

if TYPE_CHECKING:
    from ._clients import AsyncClient, Client

P = ParamSpec("P")
R = TypeVar("R")
D = TypeVar("D", bound="_Handle[Any]")

_NEW_SESSION = ""
_OTHER_LOOP_S = 0.001
_REVISION_RETRIES = 10


class _Handle(Generic[V]):
    def __init__(self, calls: Calls[V]) -> None:
        self._calls = calls


class _InSession:
    _token: str | None

    @property
    def token(self) -> str | None:
        """Carries the session to another process or region. None before the first call."""
        return self._token


class Exchange(Generic[D]):
    """Calls that travel in one request, each on its dataset or session."""

    def __init__(self, parts: Sequence[tuple[D, Call[Any]]]) -> None:
        self._parts = parts
        self._sessions = [
            handle if isinstance(handle, _InSession) and call.takes_session else None for handle, call in parts
        ]

    def sessions(self) -> list[Any]:
        """Those whose turns it must take first, in an order that can't deadlock."""
        return sorted({session for session in self._sessions if session}, key=id)

    def request(self) -> Request:
        tokens = [session and (session._token or _NEW_SESSION) for session in self._sessions]
        return Request([call for _, call in self._parts], tokens)

    def finish(self, replies: list[Document]) -> list[Any]:
        for session, reply in zip(self._sessions, replies, strict=True):
            if session:
                session._token = reply["session"]
        return [call.parse(reply) for (_, call), reply in zip(self._parts, replies, strict=True)]


Read = tuple[D, Keys, Sequence[str] | None]


def gets(reads: Iterable[Read[D]], make: Callable[..., Call[Any]], options: ReadOptions) -> Exchange[D]:
    parts = [(handle, make(handle._calls, keys, fields=fields, **options)) for handle, keys, fields in reads]
    sessions = [handle for handle, _ in parts if isinstance(handle, _InSession)]
    if not parts or len(set(sessions)) < len(sessions):
        raise ValueError("Give at least one read, and each session at most once")
    return Exchange(parts)


def change_group(group: str, action: str, **body: Any) -> Exchange[Any]:
    return Exchange([(None, Call(group, action, body, lambda reply: reply["version"], collection="groups"))])


def list_datasets() -> Exchange[Any]:
    return Exchange([(None, Call("", "datasets", {}, lambda reply: reply["datasets"]))])


def _revision_attempts() -> Iterator[AbstractContextManager[None]]:
    """A change whose revision was outdated did nothing, and its caller still wants it, so it is tried again."""

    @contextmanager
    def unless_outdated() -> Iterator[None]:
        try:
            yield
        except TarnError as error:
            if error.code != "REVISION_OUTDATED":
                raise

    for _ in range(_REVISION_RETRIES):
        yield unless_outdated()
    yield nullcontext()


def _blocking(make: Callable[Concatenate[Calls[V], P], Call[T]]) -> Callable[Concatenate[Dataset[V], P], T]:
    @functools.wraps(make, assigned=("__name__", "__doc__"))
    def method(self: Dataset[V], /, *args: P.args, **kwargs: P.kwargs) -> T:
        def run(call: Call[R]) -> R:
            result: R = self._client._run(Exchange([(self, call)]))[0]
            return result

        call = make(self._calls, *args, **kwargs)
        if not call.needs_revision:
            return run(call)
        for attempt in _revision_attempts():
            with attempt:
                return run(replace(call, revision=run(call.read_revision())))
        raise AssertionError("The last attempt raises")

    return method


def _awaitable(
    make: Callable[Concatenate[Calls[V], P], Call[T]],
) -> Callable[Concatenate[AsyncDataset[V], P], Coroutine[Any, Any, T]]:
    @functools.wraps(make, assigned=("__name__", "__doc__"))
    async def method(self: AsyncDataset[V], /, *args: P.args, **kwargs: P.kwargs) -> T:
        async def run(call: Call[R]) -> R:
            result: R = (await self._client._run(Exchange([(self, call)])))[0]
            return result

        call = make(self._calls, *args, **kwargs)
        if not call.needs_revision:
            return await run(call)
        for attempt in _revision_attempts():
            with attempt:
                return await run(replace(call, revision=await run(call.read_revision())))
        raise AssertionError("The last attempt raises")

    return method


class Dataset(_Handle[V]):
    """Reads and writes one dataset. A write returns once it is saved."""

    def __init__(self, client: Client, calls: Calls[V]) -> None:
        super().__init__(calls)
        self._client = client

    def session(self, token: str | None = None) -> Session[V]:
        """Starts a session, or continues the one that gave the token."""
        return Session(self._client, self._calls, token)

    def held(self, push: str) -> Dataset[V]:
        """The dataset as it would read if this held push were served. Its reads are in no session."""
        return Dataset(self._client, replace(self._calls, push=push))

    get = _blocking(Calls[V].get)
    get_many = _blocking(Calls[V].get_many)
    get_arrays = _blocking(Calls[V].get_arrays)
    get_table = _blocking(Calls[V].get_table)
    list = _blocking(Calls[V].list)
    score = _blocking(Calls[V].score)
    top = _blocking(Calls[V].top)
    changes = _blocking(Calls[V].changes)
    put = _blocking(Calls[V].put)
    set = _blocking(Calls[V].set)
    delete = _blocking(Calls[V].delete)
    add = _blocking(Calls[V].add)
    append = _blocking(Calls[V].append)
    write = _blocking(Calls[V].write)
    versions = _blocking(Calls[V].versions)
    activate = _blocking(Calls[V].activate)
    abort = _blocking(Calls[V].abort)
    rollback = _blocking(Calls[V].rollback)
    grow = _blocking(Calls[V].grow)
    erase = _blocking(Calls[V].erase)
    erasure = _blocking(Calls[V].erasure)
    cut = _blocking(Calls[V].cut)
    define = _blocking(Calls[V].define)
    configure = _blocking(Calls[V].configure)
    drop = _blocking(Calls[V].drop)


class Session(Dataset[V], _InSession):
    """A dataset in which no key goes back on what was read or written. Its calls run one at a time."""

    def __init__(self, client: Client, calls: Calls[V], token: str | None) -> None:
        super().__init__(client, calls)
        self._token = token
        self._turn = Owned(this_process, threading.Lock)


class AsyncDataset(_Handle[V]):
    """A `Dataset` whose calls are awaited."""

    def __init__(self, client: AsyncClient, calls: Calls[V]) -> None:
        super().__init__(calls)
        self._client = client

    def session(self, token: str | None = None) -> AsyncSession[V]:
        """Starts a session, or continues the one that gave the token."""
        return AsyncSession(self._client, self._calls, token)

    def held(self, push: str) -> AsyncDataset[V]:
        """The dataset as it would read if this held push were served. Its reads are in no session."""
        return AsyncDataset(self._client, replace(self._calls, push=push))

    get = _awaitable(Calls[V].get)
    get_many = _awaitable(Calls[V].get_many)
    get_arrays = _awaitable(Calls[V].get_arrays)
    get_table = _awaitable(Calls[V].get_table)
    list = _awaitable(Calls[V].list)
    score = _awaitable(Calls[V].score)
    top = _awaitable(Calls[V].top)
    changes = _awaitable(Calls[V].changes)
    put = _awaitable(Calls[V].put)
    set = _awaitable(Calls[V].set)
    delete = _awaitable(Calls[V].delete)
    add = _awaitable(Calls[V].add)
    append = _awaitable(Calls[V].append)
    write = _awaitable(Calls[V].write)
    versions = _awaitable(Calls[V].versions)
    activate = _awaitable(Calls[V].activate)
    abort = _awaitable(Calls[V].abort)
    rollback = _awaitable(Calls[V].rollback)
    grow = _awaitable(Calls[V].grow)
    erase = _awaitable(Calls[V].erase)
    erasure = _awaitable(Calls[V].erasure)
    cut = _awaitable(Calls[V].cut)
    define = _awaitable(Calls[V].define)
    configure = _awaitable(Calls[V].configure)
    drop = _awaitable(Calls[V].drop)


class AsyncSession(AsyncDataset[V], _InSession):
    """A `Session` whose calls are awaited."""

    def __init__(self, client: AsyncClient, calls: Calls[V], token: str | None) -> None:
        super().__init__(client, calls)
        self._token = token
        self._among_tasks = Owned(this_loop, asyncio.Lock)
        self._among_loops = Owned(this_process, threading.Lock)

    @asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        async with self._among_tasks.get():
            lock = self._among_loops.get()
            while not lock.acquire(blocking=False):
                await asyncio.sleep(_OTHER_LOOP_S)
            try:
                yield
            finally:
                lock.release()
