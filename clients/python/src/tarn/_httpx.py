"""Requests through the caller's own httpx client, as for a proxy."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import httpx

from ._http import Address, Message, NoAnswerError, Response


@dataclass
class HttpxConnections:
    http: httpx.Client

    def send(self, address: Address, message: Message) -> Response:
        with _failures():
            response = self.http.request(**_arguments(address, message))
        return Response(response.status_code, response.content)

    def close(self) -> None:
        self.http.close()


@dataclass
class AsyncHttpxConnections:
    http: httpx.AsyncClient

    async def send(self, address: Address, message: Message) -> Response:
        with _failures():
            response = await self.http.request(**_arguments(address, message))
        return Response(response.status_code, response.content)

    async def close(self) -> None:
        await self.http.aclose()


def _arguments(address: Address, message: Message) -> dict[str, Any]:
    headers = {"content-type": "application/json", "accept": message.accept}
    return {"method": message.method, "url": address.url + message.path, "content": message.content, "headers": headers}


@contextmanager
def _failures() -> Iterator[None]:
    try:
        yield
    except httpx.RequestError as error:
        never_sent = isinstance(error, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout)
        raise NoAnswerError(error, maybe_sent=not never_sent) from error
