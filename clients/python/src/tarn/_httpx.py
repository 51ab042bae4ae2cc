"""Requests through the caller's own httpx client, as for a proxy."""

import asyncio
import math
import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

import httpx

from ._flight import Flight
from ._http import Address, Message, NoAnswerError, Response
from ._owners import Owner, this_process

H = TypeVar("H", httpx.Client, httpx.AsyncClient)

_ID = "tarn-request"
_SENDING = "send_request_headers.started"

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

    def send(self, address: Address, message: Message, flight: Flight) -> Response:
        def note(event: str, details: dict[str, Any]) -> None:
            if event.endswith(_SENDING):
                _renew_deadline(details["request"].headers, address, message, self.http.timeout, flight)

        if message.patience_s and message.timeout_s:
            # A blocking httpx call can't stop for a probe, so it leaves half of its time to the next gateway.
            message = message._replace(timeout_s=(message.timeout_s + message.wait_s) / 2)
        arguments = _arguments(address, message, self.http.timeout, flight)
        with _failures(flight):
            flight.depart()
            return _own_answer(address, self.http.request(**arguments, extensions={"trace": note}), flight)

    def close(self) -> None:
        self.http.close()


@dataclass
class AsyncHttpxConnections:
    http: httpx.AsyncClient
    # An event loop keeps no task alive.
    _running: set[asyncio.Task[httpx.Response]] = field(default_factory=set)

    async def send(self, address: Address, message: Message, flight: Flight) -> Response:
        progress = _Progress(
            flight, lambda headers: _renew_deadline(headers, address, message, self.http.timeout, flight)
        )
        arguments = _arguments(address, message, self.http.timeout, flight)
        flight.depart()
        request = asyncio.create_task(self.http.request(**arguments, extensions={"trace": progress.note}))
        self._running.add(request)
        request.add_done_callback(self._forget)
        try:
            with _failures(flight):
                return _own_answer(address, await asyncio.shield(request), flight)
        except asyncio.CancelledError:
            progress.abandoned = True
            if flight.left_s():
                flight.on_interruption()
                await flight.wait_for(request)
            if request.done() and not request.cancelled():
                with suppress(Exception), _failures(flight):
                    _own_answer(address, request.result(), flight)
            elif progress.exchanging:
                request.cancel()
                await asyncio.wait([request])
            raise

    async def close(self) -> None:
        await self.http.aclose()

    def _forget(self, request: asyncio.Task[httpx.Response]) -> None:
        self._running.discard(request)
        if not request.cancelled():
            request.exception()


@dataclass
class _Progress:
    """httpx loses a place in its pool for good if it is cancelled while it connects or tidies up.

    So a request is cancelled only while it is sent or awaits its answer, and otherwise stops before it is sent.
    """

    flight: Flight
    renew_deadline: Callable[[list[tuple[bytes, bytes]]], None]
    abandoned: bool = False
    exchanging: bool = False

    async def note(self, event: str, details: dict[str, Any]) -> None:
        if event.endswith(_SENDING):
            if self.abandoned:
                self.flight.end()
                raise asyncio.CancelledError
            self.exchanging = True
            self.renew_deadline(details["request"].headers)
        elif event.endswith(("receive_response_headers.complete", ".failed")):
            self.exchanging = False


def _renew_deadline(
    headers: list[tuple[bytes, bytes]], address: Address, message: Message, timeout: httpx.Timeout, flight: Flight
) -> None:
    """The wait for a connection must not use it up."""
    others = [header for header in headers if header[0] not in (b"tarn-deadline", b"tarn-arrive-by", b"tarn-clock")]
    if len(others) < len(headers):
        renewed = address.deadline_headers(timeout.read or math.inf, message, flight)
        headers[:] = others + [(name.encode(), value.encode()) for name, value in renewed.items()]


def _arguments(address: Address, message: Message, timeout: httpx.Timeout, flight: Flight) -> dict[str, Any]:
    headers = {"content-type": "application/json", "accept": message.accept, _ID: secrets.token_hex(8)}
    if message.if_match:
        headers["if-match"] = message.if_match
    if message.changes:
        headers |= address.deadline_headers(timeout.read or math.inf, message, flight)
    arguments = {"method": message.method, "url": address.url + message.path, "content": message.content}
    return {**arguments, "headers": headers, "timeout": message.timeout_s or httpx.USE_CLIENT_DEFAULT}


def _own_answer(address: Address, response: httpx.Response, flight: Flight) -> Response:
    """A gateway that tells its time also repeats the request's id, unless it has refused the request unread."""
    address.hear_time(response.headers.get("tarn-time", ""), response.headers.get("tarn-clock", ""))
    repeats_id = _ID in response.headers or ("tarn-time" in response.headers and response.is_success)
    if repeats_id and response.headers.get(_ID) != response.request.headers[_ID]:
        mixed = ConnectionError("The answer is to another request. Was the httpx client used before a fork?")
        raise NoAnswerError(mixed, maybe_sent=True)
    flight.hear(response.status_code, response.content)
    return Response(response.status_code, response.content)


@contextmanager
def _failures(flight: Flight) -> Iterator[None]:
    try:
        yield
    except httpx.RequestError as error:
        never_sent = isinstance(error, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout)
        if never_sent:
            flight.end()
        raise NoAnswerError(error, maybe_sent=not never_sent) from error
