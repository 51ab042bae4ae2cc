"""The two clients, which differ only in how they wait."""

from __future__ import annotations

import asyncio
import time
from collections.abc import AsyncGenerator, Callable, Iterable, Sequence
from contextlib import AsyncExitStack, ExitStack, suppress
from typing import TYPE_CHECKING, Any

import httpx

from ._calls import Calls, Document, raw_calls, record_calls
from ._credentials import Credentials
from ._datasets import AsyncDataset, Dataset, Exchange, Read, change_group, gets, list_datasets
from ._flight import Flight
from ._gateways import Gateways
from ._http import Address, AsyncConnections, Connections, Message, NoAnswerError, Response, SilenceError, probe
from ._httpx import AsyncHttpxConnections, HttpxConnections, source
from ._owners import Owned, this_loop, this_process
from ._types import Arrays, Batch, ReadOptions, Record

if TYPE_CHECKING:
    from typing_extensions import Unpack

_TIMEOUT_S = 40.0


class Client:
    """Connections to one or more gateways, nearest first. Threads may share it, and a forked process opens its own.

    A secure cluster needs `credentials`. `timeout` is how many seconds a gateway may stay silent. For a proxy, pass as
    `http`, in place of both, a function that makes an httpx client. That is slower. A ready-made httpx client serves
    only the first process that uses it. Either is closed with this client.
    """

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        credentials: Credentials | None = None,
        timeout: float = _TIMEOUT_S,
        http: httpx.Client | Callable[[], httpx.Client] | None = None,
    ) -> None:
        _check(credentials, timeout, http)
        self._gateways = Gateways(gateways)
        self._closed = False
        take = source(http, this_process) if http else None
        self._http: Owned[Connections | HttpxConnections] = Owned(
            this_process, lambda: HttpxConnections(take()) if take else Connections(credentials, timeout)
        )

    def records(self, name: str) -> Dataset[Record]:
        """A dataset of records."""
        return Dataset(self, record_calls(name))

    def raw(self, name: str) -> Dataset[bytes]:
        """A dataset of opaque bytes."""
        return Dataset(self, raw_calls(name))

    def activate_group(
        self, group: str, *, if_version: int, label: str | None = None, canary: str | None = None
    ) -> int:
        """Serves the held pushes of a group's datasets in one version, and returns its number."""
        calls = change_group(group, "activate", if_version=if_version, label=label, canary=canary)
        return int(self._run(calls)[0])

    def rollback_group(self, group: str, *, if_version: int, to: int | None = None) -> int:
        """Serves a group's previous version, or a kept one, under a new number."""
        calls = change_group(group, "rollback", if_version=if_version, to=to)
        return int(self._run(calls)[0])

    def datasets(self) -> list[Document]:
        """The datasets that this user may read, each with its `name`, `version` and settings."""
        return list(self._run(list_datasets())[0])

    def get_many(self, reads: Iterable[Read[Dataset[Any]]], **options: Unpack[ReadOptions]) -> list[Batch[Any]]:
        """Reads several datasets or sessions in one request. Each read is `(dataset, keys, fields)`."""
        return self._run(gets(reads, Calls.get_many, options))

    def get_arrays(self, reads: Iterable[Read[Dataset[Any]]], **options: Unpack[ReadOptions]) -> list[Arrays]:
        """As `get_many`, with NumPy arrays for each."""
        return self._run(gets(reads, Calls.get_arrays, options))

    def get_tables(self, reads: Iterable[Read[Dataset[Any]]], **options: Unpack[ReadOptions]) -> list[Any]:
        """As `get_many`, with a pyarrow Table for each."""
        return self._run(gets(reads, Calls.get_table, options))

    def close(self) -> None:
        self._closed = True
        for http in self._http.in_this_process().values():
            http.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def _run(self, exchange: Exchange[Any]) -> list[Any]:
        with ExitStack() as turns:
            for session in exchange.sessions():
                turns.enter_context(session._turn.get())
            for attempt in self._gateways.attempts(exchange.request()):
                _check_open(self._closed)
                with attempt.flight() as flight, attempt:
                    response = self._http.get().send(attempt.gateway.address, attempt.message(), flight)
                    return exchange.finish(attempt.read(response))
        raise AssertionError("The last attempt raises")


class AsyncClient:
    """A `Client` for tasks. Each event loop has its own connections, which end with it."""

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        credentials: Credentials | None = None,
        timeout: float = _TIMEOUT_S,
        http: httpx.AsyncClient | Callable[[], httpx.AsyncClient] | None = None,
    ) -> None:
        _check(credentials, timeout, http)
        self._gateways = Gateways(gateways)
        self._closed = False
        take = source(http, this_loop) if http else None
        self._http = Owned(
            this_loop,
            lambda: _InLoop(
                AsyncHttpxConnections(take()) if take else AsyncConnections(credentials, timeout),
                ends_with_loop=not isinstance(http, httpx.AsyncClient),
            ),
        )

    def records(self, name: str) -> AsyncDataset[Record]:
        return AsyncDataset(self, record_calls(name))

    def raw(self, name: str) -> AsyncDataset[bytes]:
        return AsyncDataset(self, raw_calls(name))

    async def activate_group(
        self, group: str, *, if_version: int, label: str | None = None, canary: str | None = None
    ) -> int:
        calls = change_group(group, "activate", if_version=if_version, label=label, canary=canary)
        return int((await self._run(calls))[0])

    async def rollback_group(self, group: str, *, if_version: int, to: int | None = None) -> int:
        calls = change_group(group, "rollback", if_version=if_version, to=to)
        return int((await self._run(calls))[0])

    async def datasets(self) -> list[Document]:
        return list((await self._run(list_datasets()))[0])

    async def get_many(
        self, reads: Iterable[Read[AsyncDataset[Any]]], **options: Unpack[ReadOptions]
    ) -> list[Batch[Any]]:
        return await self._run(gets(reads, Calls.get_many, options))

    async def get_arrays(
        self, reads: Iterable[Read[AsyncDataset[Any]]], **options: Unpack[ReadOptions]
    ) -> list[Arrays]:
        return await self._run(gets(reads, Calls.get_arrays, options))

    async def get_tables(self, reads: Iterable[Read[AsyncDataset[Any]]], **options: Unpack[ReadOptions]) -> list[Any]:
        return await self._run(gets(reads, Calls.get_table, options))

    async def close(self) -> None:
        self._closed = True
        for owner, http in self._http.in_this_process().items():
            if owner == this_loop():
                await http.connections.close()
            elif owner.loop and owner.loop.is_running():
                asyncio.run_coroutine_threadsafe(http.connections.close(), owner.loop)

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *failure: object) -> None:
        await self.close()

    async def _run(self, exchange: Exchange[Any]) -> list[Any]:
        async with AsyncExitStack() as turns:
            for session in exchange.sessions():
                await turns.enter_async_context(session._turn())
            for attempt in self._gateways.attempts(exchange.request()):
                _check_open(self._closed)
                async with attempt.flight() as flight:
                    with attempt:
                        response = await self._http.get().send(attempt.gateway.address, attempt.message(), flight)
                        return exchange.finish(attempt.read(response))
        raise AssertionError("The last attempt raises")


class _InLoop:
    """One event loop's connections. A job for each `asyncio.run` would otherwise leave sockets open."""

    def __init__(self, connections: AsyncConnections | AsyncHttpxConnections, ends_with_loop: bool) -> None:
        self.connections = connections
        self._closer = _close_at_the_end(connections) if ends_with_loop else None
        self._armed = False
        self._probes: dict[Address, asyncio.Task[None]] = {}

    async def send(self, address: Address, message: Message, flight: Flight) -> Response:
        if self._closer and not self._armed:
            self._armed = True
            await anext(self._closer)
        if not message.patience_s:
            return await self.connections.send(address, message, flight)
        read = asyncio.create_task(self.connections.send(address, message, flight))
        try:
            await self._wait_while_alive(read, address, message.patience_s)
            return read.result()
        finally:
            if not read.done():
                read.cancel()
                await asyncio.wait([read])

    async def _wait_while_alive(self, read: asyncio.Task[Response], address: Address, patience_s: float) -> None:
        while not (await asyncio.wait([read], timeout=patience_s))[0]:
            if address.has_answered_within(patience_s):
                continue
            began = time.monotonic()
            if address not in self._probes:
                self._probes[address] = asyncio.create_task(self._probe(address, patience_s))
            if (await asyncio.wait([read], timeout=patience_s))[0]:
                return
            if address.answered < began:
                raise NoAnswerError(SilenceError(), maybe_sent=True)

    async def _probe(self, address: Address, timeout_s: float) -> None:
        """One serves all the reads that wait. Only an answer counts, so it has no failure to report."""
        try:
            with suppress(Exception):
                await self.connections.send(address, probe(timeout_s), Flight(lambda: None))
        finally:
            del self._probes[address]


async def _close_at_the_end(connections: AsyncConnections | AsyncHttpxConnections) -> AsyncGenerator[None, None]:
    """A loop tells nothing of its end but to unfinished async generators, which it closes."""
    owner = this_loop()
    try:
        yield
    finally:
        if not owner.has_ended():
            await connections.close()


def _check_open(closed: bool) -> None:
    if closed:
        raise RuntimeError("The client is closed")


def _check(credentials: Credentials | None, timeout: float, http: object) -> None:
    if http and (credentials or timeout != _TIMEOUT_S):
        raise ValueError("Give http alone, and build it with your timeout and **credentials.httpx_options()")
    if not timeout > 0:
        raise ValueError(f"The timeout must be a positive number of seconds, not {timeout}")
