from __future__ import annotations

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Generic

import httpx

from ._calls import NEW_SESSION, Call, Calls, Document, T, raw_calls, record_calls
from ._credentials import Credentials, http_options
from ._errors import TarnError
from ._gateways import DEFAULT_TIMEOUT, HEADERS, Gateways
from ._types import Batch, Delete, Key, Metric, Put, Ranking, Record, Set, V, Value, Write


class AsyncClient:
    """Connections to one or more gateways, nearest first. Tasks of one event loop may share it.

    A secure cluster needs `credentials`. Pass `http` to choose timeouts or a proxy. It is closed with this client.
    """

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        credentials: Credentials | None = None,
        http: httpx.AsyncClient | None = None,
    ) -> None:
        options = http_options(credentials, http)
        self._gateways = Gateways(gateways)
        self._http = http or httpx.AsyncClient(timeout=DEFAULT_TIMEOUT, trust_env=False, **options)

    def records(self, name: str) -> AsyncDataset[Record]:
        """A dataset of records."""
        return AsyncDataset(self, record_calls(name))

    def raw(self, name: str) -> AsyncDataset[bytes]:
        """A dataset of opaque bytes."""
        return AsyncDataset(self, raw_calls(name))

    async def close(self) -> None:
        await self._http.aclose()

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *failure: object) -> None:
        await self.close()

    async def _send(self, call: Call[T], session: str | None) -> Document:
        content = call.content(session)
        failures: list[TarnError] = []
        for url in self._gateways.in_order():
            outcome: httpx.Response | httpx.RequestError
            try:
                outcome = await self._http.post(url + call.path, content=content, headers=HEADERS)
            except httpx.RequestError as error:
                outcome = error
            reply = self._gateways.judge(url, outcome, call.writes)
            if not isinstance(reply, TarnError):
                return reply
            failures.append(reply)
        raise failures[0]


class AsyncDataset(Generic[V]):
    """Reads and writes one dataset. A write returns once it is saved."""

    def __init__(self, client: AsyncClient, calls: Calls[V]) -> None:
        self._client = client
        self._calls = calls

    def session(self, token: str | None = None) -> AsyncSession[V]:
        """Starts a session, or continues the one that gave the token."""
        return AsyncSession(self._client, self._calls, token)

    async def get(self, key: Key, *, fields: Sequence[str] | None = None) -> Value[V]:
        return await self._run(self._calls.get(key, fields))

    async def get_many(self, keys: Iterable[Key], *, fields: Sequence[str] | None = None) -> Batch[V]:
        return await self._run(self._calls.get_many(keys, fields))

    async def score(
        self, keys: Iterable[Key], field: str, query: Iterable[float], metric: Metric = "dot"
    ) -> Batch[float]:
        """Has the servers score each key's vector field against the query."""
        return await self._run(self._calls.score(keys, field, query, metric))

    async def top(
        self, k: int, keys: Iterable[Key], field: str, query: Iterable[float], metric: Metric = "dot"
    ) -> Ranking:
        """The k keys with the highest scores."""
        return await self._run(self._calls.top(k, keys, field, query, metric))

    async def put(self, key: Key, value: Mapping[str, Any] | bytes) -> None:
        await self.write([Put(key, value)])

    async def set(self, key: Key, fields: Mapping[str, Any]) -> None:
        """Replaces these fields, and keeps the others."""
        await self.write([Set(key, fields)])

    async def delete(self, key: Key) -> None:
        await self.write([Delete(key)])

    async def write(self, writes: Iterable[Write]) -> None:
        """One bad write refuses them all. They are not saved atomically."""
        await self._run(self._calls.write(writes))

    async def _run(self, call: Call[T]) -> T:
        return call.parse(await self._client._send(call, None))


class AsyncSession(AsyncDataset[V]):
    """A dataset in which no key goes back on what was read or written. Its calls run one at a time."""

    def __init__(self, client: AsyncClient, calls: Calls[V], token: str | None) -> None:
        super().__init__(client, calls)
        self._token = token
        self._turn = asyncio.Lock()

    @property
    def token(self) -> str | None:
        """Carries the session to another process or region. None before the first call."""
        return self._token

    async def _run(self, call: Call[T]) -> T:
        async with self._turn:
            reply = await self._client._send(call, self._token or NEW_SESSION)
            self._token = reply["session"]
        return call.parse(reply)
