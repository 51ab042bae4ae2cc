"""HTTP/1.1 over kept connections. A general client takes longer for one request than a gateway does for 500 keys."""

from __future__ import annotations

import asyncio
import base64
import functools
import math
import select
import socket
import ssl
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import nullcontext, suppress
from typing import Generic, NamedTuple, TypeVar, cast
from urllib.parse import unquote, urlsplit

import httptools
import httpx

from ._credentials import Credentials
from ._flight import Flight

CONNECT_S = 2.0
_KEEP_S = 5.0
# A change whose connection breaks is waited for until its deadline, so a long timeout must not put that off.
_LONGEST_DEADLINE_S = 40.0
_SLOWEST_BYTES_PER_S = 64 << 10
# A time daemon may slew either machine's clock by a tenth.
_SLOWEST_CLOCK = 0.8
# A change that is longer on its way is refused and sent again, since its process may have been killed meanwhile.
_PROMPT_S = 0.25
_SLOW_LINK_KEPT_S = 600.0
_READ_BYTES = 256 << 10
_ASYNC_CONNECTIONS = 100
_PROBED_PATH = "/icon.svg"


@functools.cache
def _public_tls() -> ssl.SSLContext:
    return httpx.create_ssl_context(trust_env=False)


class Address:
    """A gateway's URL, in its parts."""

    def __init__(self, url: str) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"Expected a gateway's URL such as http://host:port, not {url!r}")
        self.url = url.rstrip("/")
        self.secure = parts.scheme == "https"
        self.host = parts.hostname
        self.port = parts.port or (443 if self.secure else 80)
        self.authority = parts.netloc.rpartition("@")[2]
        self.prefix = parts.path.rstrip("/")
        login = unquote(f"{parts.username}:{parts.password or ''}").encode()
        self.authorization = None if parts.username is None else f"Basic {base64.b64encode(login).decode()}"
        # The gateway's time, the setting of its clock, and the monotonic time at which both were heard.
        self._heard: tuple[int, str, float] | None = None
        # Whether a refusal has come. If that told no time, a proxy takes the header out.
        self.has_refused_a_deadline = False
        # How long a change may be on its way while the link is slow, and the monotonic time until which that holds.
        self._slow_link = _PROMPT_S, 0.0
        # By the monotonic clock, to anyone.
        self.answered = 0.0

    def _transit_s(self) -> float:
        transit_s, until = self._slow_link
        return transit_s if time.monotonic() < until else _PROMPT_S

    def allow_for_lateness(self, took_s: float, refusals: int) -> None:
        """For a call that has arrived late so often, most recently in a round trip of `took_s`."""
        transit_s = max(self._transit_s(), 2 * took_s, _PROMPT_S * 2**refusals)
        self._slow_link = transit_s, time.monotonic() + _SLOW_LINK_KEPT_S

    def has_answered_within(self, seconds: float) -> bool:
        return time.monotonic() - self.answered <= seconds

    def hear_time(self, time_ms: str, setting: str) -> None:
        self.answered = time.monotonic()
        with suppress(ValueError):
            self._heard = int(time_ms), setting, time.monotonic()

    def deadline_headers(self, timeout_s: float, message: Message, flight: Flight) -> dict[str, str]:
        """Without a recent time of the gateway the deadline has passed already, and the refusal tells the time."""
        heard, timeout_s = (
            self._heard,
            min(timeout_s, _LONGEST_DEADLINE_S + len(message.content) / _SLOWEST_BYTES_PER_S),
        )
        if heard is None and self.has_refused_a_deadline:
            heard = int(time.time() * 1000), "", time.monotonic()
        if heard is None or (age_s := time.monotonic() - heard[2]) > timeout_s:
            return {"tarn-deadline": "0"}
        flight.deadline = time.monotonic() + timeout_s
        transit_s = self._transit_s() + len(message.content) / _SLOWEST_BYTES_PER_S
        deadline = {
            "tarn-deadline": str(heard[0] + int(_SLOWEST_CLOCK * (age_s + timeout_s) * 1000)),
            "tarn-arrive-by": str(heard[0] + int((age_s + transit_s) * 1000)),
        }
        return deadline | {"tarn-clock": heard[1]} if heard[1] else deadline


class Message(NamedTuple):
    """A request, whose body is JSON."""

    method: str
    path: str
    accept: str
    content: bytes
    if_match: str | None = None
    changes: bool = False
    # What is left of a read's own timeout.
    timeout_s: float | None = None
    # How much of that the gateway may spend in waiting for a change.
    wait_s: float = 0
    # If another gateway could answer: after so long a silence this one is probed, and the probe has as long.
    patience_s: float | None = None


def probe(timeout_s: float) -> Message:
    """Any answer shows that a gateway is only slow. This one needs no login and no cluster."""
    return Message("GET", _PROBED_PATH, "*/*", b"", timeout_s=timeout_s)


class Response(NamedTuple):
    status: int
    content: bytes


class SilenceError(TimeoutError):
    """A gateway has answered neither a read nor a probe, though the read has time left."""


class NoAnswerError(Exception):
    def __init__(self, cause: BaseException, *, maybe_sent: bool) -> None:
        super().__init__(repr(cause))
        self.maybe_sent = maybe_sent
        self.timed_out = isinstance(cause, TimeoutError | asyncio.TimeoutError | httpx.TimeoutException)
        self.failed_a_probe = isinstance(cause, SilenceError)


class _Answer:
    """Parses one response. The `on_` methods are the parser's callbacks."""

    def __init__(self, address: Address) -> None:
        self.keep_alive = False
        self._address = address
        self._pieces: list[bytes] = []
        self._status = 0
        self._time_ms = self._setting = b""
        self.on_body = self._pieces.append
        self._parser = httptools.HttpResponseParser(self)

    def on_message_begin(self) -> None:
        if self._status:
            raise ConnectionError("A second response")

    def on_header(self, name: bytes, value: bytes) -> None:
        if (name := name.lower()) == b"tarn-time":
            self._time_ms = value
        elif name == b"tarn-clock":
            self._setting = value

    def on_message_complete(self) -> None:
        self._address.hear_time(self._time_ms.decode("latin-1"), self._setting.decode("latin-1"))
        self._status = self._parser.get_status_code()
        self.keep_alive = self._parser.should_keep_alive()

    def feed(self, data: bytes | memoryview) -> Response | None:
        """No data is the connection's end."""
        if not data:
            raise ConnectionError("The connection was closed")
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            if not self._status:
                raise ConnectionError(f"Not HTTP: {error}") from None
            # What follows the answer, such as a gateway's farewell, is not about this request.
            self.keep_alive = False
        if not self._status:
            return None
        content = b"".join(self._pieces)
        # The parser refers to this object, so the pieces would wait for the collector.
        self._pieces.clear()
        return Response(self._status, content)


def _hang_up(connected: socket.socket) -> None:
    """A close alone tells the gateway nothing while a forked process has a copy of the socket."""
    with suppress(OSError):
        connected.shutdown(socket.SHUT_RDWR)


class _Socket:
    def __init__(self, connected: socket.socket) -> None:
        self._socket = connected
        self.tls = connected.context if isinstance(connected, ssl.SSLSocket) else None
        self._buffer = memoryview(bytearray(_READ_BYTES))

    def send(self, request: bytes, timeout_s: float) -> None:
        if self._socket.gettimeout() != timeout_s:
            self._socket.settimeout(timeout_s)
        # A gateway may refuse a request before it has read it all, and says why.
        with suppress(ConnectionError):
            self._socket.sendall(request)

    def receive_while(self, is_alive: Callable[[], bool], answer: _Answer, patience_s: float) -> Response:
        """Asks after each silence of that length whether to wait on."""
        end = time.monotonic() + (self._socket.gettimeout() or 0)
        while (left_s := end - time.monotonic()) > 0:
            self._socket.settimeout(min(patience_s, left_s))
            with suppress(TimeoutError):
                return self.receive(answer)
            if end - time.monotonic() > patience_s and not is_alive():
                # The answer may have come meanwhile.
                self._socket.settimeout(0.001)
                with suppress(TimeoutError):
                    return self.receive(answer)
                raise SilenceError
        raise TimeoutError("timed out")

    def resume(self, answer: _Answer, timeout_s: float) -> Response:
        """After an interruption. The connection is of no more use."""
        self._socket.settimeout(timeout_s)
        try:
            return self.receive(answer)
        finally:
            answer.keep_alive = False

    def receive(self, answer: _Answer) -> Response:
        while not (response := answer.feed(self._buffer[: self._socket.recv_into(self._buffer)])):
            pass
        return response

    def is_open(self) -> bool:
        """An idle connection has something to read only once it has been closed."""
        if not hasattr(select, "poll"):
            return not select.select([self._socket], [], [], 0)[0]
        poll = select.poll()
        poll.register(self._socket, select.POLLIN)
        return not poll.poll(0)

    def close(self) -> None:
        _hang_up(self._socket)
        self._socket.close()


class _Stream(asyncio.Protocol):
    tls: ssl.SSLContext | None
    _transport: asyncio.Transport
    _awaited: tuple[_Answer, asyncio.Future[Response]] | None = None

    async def exchange(self, request: bytes, answer: _Answer, timeout_s: float, flight: Flight) -> Response:
        loop = asyncio.get_running_loop()
        response: asyncio.Future[Response] = loop.create_future()
        self._awaited = answer, response
        timer = loop.call_later(timeout_s, self._fail, TimeoutError("timed out"))
        try:
            flight.depart()
            self._transport.write(request)
            return await (asyncio.shield(response) if flight.left_s() else response)
        except asyncio.CancelledError:
            if flight.left_s():
                flight.on_interruption()
                await flight.wait_for(response)
            raise
        finally:
            if response.done() and not response.cancelled() and not response.exception():
                flight.hear(*response.result())
            timer.cancel()
            self._awaited = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.tls = transport.get_extra_info("sslcontext")

    def data_received(self, data: bytes) -> None:
        if not self._awaited or self._awaited[1].done():
            return self.close()
        try:
            if response := self._awaited[0].feed(data):
                self._awaited[1].set_result(response)
        except ConnectionError as error:
            self._fail(error)

    def connection_lost(self, failure: Exception | None) -> None:
        self._fail(ConnectionError(failure or "The connection was closed"))

    def is_open(self) -> bool:
        return not self._transport.is_closing()

    def close(self) -> None:
        if self.is_open():
            with suppress(OSError), self._transport.get_extra_info("socket").dup() as connected:
                _hang_up(connected)
        # Its loop may have been closed first.
        with suppress(RuntimeError):
            self._transport.abort()

    def _fail(self, error: OSError) -> None:
        if self._awaited and not self._awaited[1].done():
            self._awaited[1].set_exception(error)


C = TypeVar("C", _Socket, _Stream)


class _Pool(Generic[C]):
    """One owner's connections, and all that doesn't depend on how one waits."""

    def __init__(self, credentials: Credentials | None, timeout_s: float) -> None:
        self._credentials = credentials
        self._timeout_s = timeout_s
        self._lock = threading.Lock()
        self._closed = False
        # Each with the time of its last answer, oldest first.
        self._idle: dict[Address, deque[tuple[float, C]]] = defaultdict(deque)

    def _login(self, address: Address) -> str:
        """It also reads the trusted authorities again, so it must come before a connection is chosen."""
        authorization = self._credentials.authorization(address.url) if self._credentials else address.authorization
        return f"authorization: {authorization}\r\n" if authorization else ""

    def _encode(self, address: Address, login: str, message: Message, flight: Flight) -> bytes:
        condition = f"if-match: {message.if_match}\r\n" if message.if_match else ""
        timing = address.deadline_headers(self._timeout_s, message, flight) if message.changes else None
        deadline = "".join(f"{name}: {value}\r\n" for name, value in timing.items()) if timing else ""
        head = (
            f"{message.method} {address.prefix}{message.path} HTTP/1.1\r\nhost: {address.authority}\r\n{login}"
            f"{condition}{deadline}"
            f"accept: {message.accept}\r\ncontent-type: application/json\r\ncontent-length: {len(message.content)}"
        )
        return b"%b\r\n\r\n%b" % (head.encode(), message.content)

    def _tls(self) -> ssl.SSLContext:
        return self._credentials.tls if self._credentials else _public_tls()

    def _take(self, address: Address) -> C | None:
        with self._lock:
            idle = self._idle[address]
            while idle and time.monotonic() - idle[0][0] > _KEEP_S:
                idle.popleft()[1].close()
            while idle:
                connection = idle.pop()[1]
                # One from before the authorities changed may be to a gateway that is no longer trusted.
                if connection.is_open() and (not address.secure or connection.tls is self._tls()):
                    return connection
                connection.close()
        return None

    def _give_back(self, address: Address, connection: C, answer: _Answer) -> None:
        with self._lock:
            if answer.keep_alive and not self._closed:
                self._idle[address].append((time.monotonic(), connection))
            else:
                connection.close()

    def _close(self) -> None:
        with self._lock:
            self._closed = True
            for idle in self._idle.values():
                while idle:
                    idle.pop()[1].close()


class Connections(_Pool[_Socket]):
    """One for each thread that is waiting for an answer."""

    def send(self, address: Address, message: Message, flight: Flight) -> Response:
        request, answer = self._encode(address, self._login(address), message, flight), _Answer(address)
        timeout_s, patience_s = message.timeout_s or self._timeout_s, message.patience_s
        connect_s = (message.timeout_s or math.inf) / (2 if patience_s else 1)
        connection = self._take(address) or self._connect(address, min(CONNECT_S, connect_s))
        try:
            flight.depart()
            connection.send(request, timeout_s)
            if patience_s:
                response = connection.receive_while(lambda: self._is_alive(address, patience_s), answer, patience_s)
            else:
                response = connection.receive(answer)
            flight.hear(*response)
            return response
        except OSError as error:
            raise NoAnswerError(error, maybe_sent=True) from error
        except BaseException:
            if left_s := flight.left_s():
                flight.on_interruption()
                with suppress(OSError):
                    flight.hear(*connection.resume(answer, left_s))
            raise
        finally:
            self._give_back(address, connection, answer)

    def close(self) -> None:
        self._close()

    def _is_alive(self, address: Address, patience_s: float) -> bool:
        began = time.monotonic()
        if not address.has_answered_within(patience_s):
            with suppress(NoAnswerError):
                self.send(address, probe(patience_s), Flight(lambda: None))
        return address.answered >= began - patience_s

    def _connect(self, address: Address, timeout_s: float) -> _Socket:
        try:
            connected = socket.create_connection((address.host, address.port), timeout_s)
            connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if address.secure:
                connected = self._tls().wrap_socket(connected, server_hostname=address.host)
        except OSError as error:
            raise NoAnswerError(error, maybe_sent=False) from error
        return _Socket(connected)


class AsyncConnections(_Pool[_Stream]):
    """Tasks beyond a gateway's share of connections wait for one. A wait for changes and a probe need no share."""

    def __init__(self, credentials: Credentials | None, timeout_s: float) -> None:
        super().__init__(credentials, timeout_s)
        self._places: dict[Address, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(_ASYNC_CONNECTIONS))

    async def send(self, address: Address, message: Message, flight: Flight) -> Response:
        if message.timeout_s is None:
            return await self._send(address, message, flight)
        try:
            return await asyncio.wait_for(self._send(address, message, flight), message.timeout_s)
        except asyncio.TimeoutError as error:
            raise NoAnswerError(error, maybe_sent=True) from error

    async def _send(self, address: Address, message: Message, flight: Flight) -> Response:
        login, answer = self._login(address), _Answer(address)
        deadline = time.monotonic() + self._timeout_s
        async with nullcontext() if message.wait_s or message.path == _PROBED_PATH else self._places[address]:
            if time.monotonic() >= deadline:
                raise NoAnswerError(TimeoutError("No connection came free"), maybe_sent=False)
            connection = self._take(address) or await self._connect(address)
            if not connection.is_open():
                raise NoAnswerError(ConnectionError("The connection was turned away"), maybe_sent=False)
            # Only now, so that the wait for a connection doesn't use up the deadline.
            request = self._encode(address, login, message, flight)
            try:
                return await connection.exchange(request, answer, message.timeout_s or self._timeout_s, flight)
            except OSError as error:
                raise NoAnswerError(error, maybe_sent=True) from error
            finally:
                self._give_back(address, connection, answer)

    async def close(self) -> None:
        self._close()
        # A transport closes its socket in the loop's next turn.
        await asyncio.sleep(0)

    async def _connect(self, address: Address) -> _Stream:
        tls = self._tls() if address.secure else None
        connecting = asyncio.get_running_loop().create_connection(_Stream, address.host, address.port, ssl=tls)
        try:
            return (await asyncio.wait_for(connecting, CONNECT_S))[1]
        except (OSError, asyncio.TimeoutError) as error:
            raise NoAnswerError(error, maybe_sent=False) from error
