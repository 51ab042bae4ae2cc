"""The two clients, which differ only in how they wait."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from contextlib import AsyncExitStack, ExitStack
from typing import Any

import httpx

from ._calls import Calls, raw_calls, record_calls
from ._credentials import Credentials
from ._datasets import AsyncDataset, Dataset, Exchange, Read, gets
from ._gateways import Gateways
from ._http import AsyncConnections, Connections
from ._httpx import AsyncHttpxConnections, HttpxConnections
from ._types import Arrays, Batch, Record

_TIMEOUT_S = 40.0


class Client:
    """Connections to one or more gateways, nearest first. Threads may share it.

    A secure cluster needs `credentials`. `timeout` is how many seconds a gateway may stay silent. For a proxy, pass an
    `http` client in place of both. It is slower, and is closed with this client.
    """

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        credentials: Credentials | None = None,
        timeout: float = _TIMEOUT_S,
        http: httpx.Client | None = None,
    ) -> None:
        _check(credentials, timeout, http)
        self._gateways = Gateways(gateways)
        self._http = HttpxConnections(http) if http else Connections(credentials, timeout)

    def records(self, name: str) -> Dataset[Record]:
        """A dataset of records."""
        return Dataset(self, record_calls(name))

    def raw(self, name: str) -> Dataset[bytes]:
        """A dataset of opaque bytes."""
        return Dataset(self, raw_calls(name))

    def get_many(self, reads: Iterable[Read[Dataset[Any]]]) -> list[Batch[Any]]:
        """Reads several datasets or sessions in one request. Each read is `(dataset, keys, fields)`."""
        return self._run(gets(reads, Calls.get_many))

    def get_arrays(self, reads: Iterable[Read[Dataset[Any]]]) -> list[Arrays]:
        """As `get_many`, with NumPy arrays for each."""
        return self._run(gets(reads, Calls.get_arrays))

    def get_tables(self, reads: Iterable[Read[Dataset[Any]]]) -> list[Any]:
        """As `get_many`, with a pyarrow Table for each."""
        return self._run(gets(reads, Calls.get_table))

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def _run(self, exchange: Exchange[Any]) -> list[Any]:
        with ExitStack() as turns:
            for session in exchange.sessions():
                turns.enter_context(session._turn)
            for attempt in self._gateways.attempts(exchange.request()):
                with attempt:
                    return exchange.finish(
                        attempt.read(self._http.send(attempt.gateway.address, attempt.request.message()))
                    )
        raise AssertionError("The last attempt raises")


class AsyncClient:
    """A `Client` for the tasks of one event loop."""

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        credentials: Credentials | None = None,
        timeout: float = _TIMEOUT_S,
        http: httpx.AsyncClient | None = None,
    ) -> None:
        _check(credentials, timeout, http)
        self._gateways = Gateways(gateways)
        self._http = AsyncHttpxConnections(http) if http else AsyncConnections(credentials, timeout)

    def records(self, name: str) -> AsyncDataset[Record]:
        return AsyncDataset(self, record_calls(name))

    def raw(self, name: str) -> AsyncDataset[bytes]:
        return AsyncDataset(self, raw_calls(name))

    async def get_many(self, reads: Iterable[Read[AsyncDataset[Any]]]) -> list[Batch[Any]]:
        return await self._run(gets(reads, Calls.get_many))

    async def get_arrays(self, reads: Iterable[Read[AsyncDataset[Any]]]) -> list[Arrays]:
        return await self._run(gets(reads, Calls.get_arrays))

    async def get_tables(self, reads: Iterable[Read[AsyncDataset[Any]]]) -> list[Any]:
        return await self._run(gets(reads, Calls.get_table))

    async def close(self) -> None:
        await self._http.close()

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *failure: object) -> None:
        await self.close()

    async def _run(self, exchange: Exchange[Any]) -> list[Any]:
        async with AsyncExitStack() as turns:
            for session in exchange.sessions():
                await turns.enter_async_context(session._turn)
            for attempt in self._gateways.attempts(exchange.request()):
                with attempt:
                    return exchange.finish(
                        attempt.read(await self._http.send(attempt.gateway.address, attempt.request.message()))
                    )
        raise AssertionError("The last attempt raises")


def _check(credentials: Credentials | None, timeout: float, http: object) -> None:
    if http and (credentials or timeout != _TIMEOUT_S):
        raise ValueError("Give http alone, and build it with your timeout and **credentials.httpx_options()")
    if not timeout > 0:
        raise ValueError(f"The timeout must be a positive number of seconds, not {timeout}")
