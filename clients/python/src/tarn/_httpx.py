"""Requests through the caller's own httpx client, as for a proxy."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

import httpx

from ._http import Address, Message, NoAnswerError, Response
from ._owners import Owner, this_process

H = TypeVar("H", httpx.Client, httpx.AsyncClient)

# Several of Tarn's clients may be given the same one.
_users: WeakKeyDictionary[httpx.Client | httpx.AsyncClient, Owner] = WeakKeyDictionary()


def source(given: H | Callable[[], H], owner: Callable[[], Owner]) -> Callable[[], H]:
    """Gives each owner its httpx client. One that was passed ready-made can't be renewed, so only one owner gets it."""
    giver = this_process()

    def take() -> H:
        http = given() if callable(given) else given
        # The caller may have sent requests of its own through it, before a fork.
        inherited = http is given and not giver.is_in_this_process() and http._state.name != "UNOPENED"
        if _users.setdefault(http, giver if inherited else owner()) != owner():
            raise RuntimeError(
                "This httpx client has been used by another process or event loop, and its connections can't be shared."
                f" Pass a function that makes a new one: http=lambda: httpx.{type(http).__name__}(...)"
            )
        return http

    return take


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
    if message.if_match:
        headers["if-match"] = message.if_match
    return {"method": message.method, "url": address.url + message.path, "content": message.content, "headers": headers}


@contextmanager
def _failures() -> Iterator[None]:
    try:
        yield
    except httpx.RequestError as error:
        never_sent = isinstance(error, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout)
        raise NoAnswerError(error, maybe_sent=not never_sent) from error
