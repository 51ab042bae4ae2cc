"""A call doesn't end while a proxy could still deliver its change in time."""

import asyncio
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import anyio
import httpx
import pytest
from test_connections import CLOSE, SILENCE, Run, Server, connect, ok, server

import tarn

__all__ = ["connect", "server"]

PROXYS_ERROR = b"HTTP/1.1 504 Gateway Timeout\r\ncontent-length: 0\r\n\r\n"
UNKNOWN = b'{"error":{"code":"OUTCOME_UNKNOWN","message":"Late"}}'


def telling_the_time() -> bytes:
    return b"HTTP/1.1 404 Not Found\r\ntarn-time: %d\r\ncontent-length: 0\r\n\r\n" % (time.time() * 1000)


def deadline_has_passed(head: str) -> bool:
    return int(head.partition("tarn-deadline: ")[2].split()[0]) <= time.time() * 1000


def async_client(url: str, through_httpx: bool, timeout: float) -> tarn.AsyncClient:
    if through_httpx:
        return tarn.AsyncClient(url, http=httpx.AsyncClient(timeout=timeout, trust_env=False))
    return tarn.AsyncClient(url, timeout=timeout)


class Held:
    """Tells the time, and answers the second request once that has been interrupted."""

    def __init__(self, listener: socket.socket) -> None:
        self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        self.listener = listener
        self.head = ""
        self.answered = False

    def serve(self, interrupt: Callable[[], object]) -> None:
        threading.Thread(target=self._serve, args=(interrupt,), daemon=True).start()

    def _serve(self, interrupt: Callable[[], object]) -> None:
        for first in (True, False):
            with self.listener.accept()[0] as connection, connection.makefile("rb") as request:
                self.head = b"".join(iter(request.readline, b"\r\n")).decode().lower()
                request.read(int(self.head.partition("content-length: ")[2].split()[0]))
                if first:
                    connection.sendall(telling_the_time().replace(b"\r\n", b"\r\nconnection: close\r\n", 1))
                    continue
                time.sleep(0.2)
                interrupt()
                time.sleep(0.2)
                self.answered = True
                own_id = [line for line in self.head.splitlines(keepends=True) if line.startswith("tarn-request")]
                connection.sendall(ok(headers="".join(own_id).encode()))


@pytest.fixture
def held() -> Iterator[Held]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield Held(listener)


@pytest.mark.parametrize("through_httpx", [False, True])
@pytest.mark.parametrize("end", [CLOSE, PROXYS_ERROR], ids=["close", "504"])
def test_an_outcome_is_unknown_only_once_the_write_cant_land(
    server: Server, connect: Callable[..., Run], through_httpx: bool, end: bytes
) -> None:
    run = connect(server.url, timeout=1.5, through_httpx=through_httpx)
    server.script = [[telling_the_time()], [end]]
    with pytest.raises(tarn.TarnError):
        run("get", 1)
    with pytest.raises(tarn.OutcomeUnknownError):
        run("delete", 1)
    assert deadline_has_passed(server.heads[1])


def test_a_gateways_own_failure_is_told_at_once(server: Server, connect: Callable[..., Run]) -> None:
    failure = b"HTTP/1.1 504 Gateway Timeout\r\ncontent-length: %d\r\n\r\n%b" % (len(UNKNOWN), UNKNOWN)
    server.script = [[telling_the_time()], [failure]]
    run = connect(server.url)
    with pytest.raises(tarn.TarnError):
        run("get", 1)
    with pytest.raises(tarn.OutcomeUnknownError):
        run("delete", 1)
    assert not deadline_has_passed(server.heads[1])


@pytest.mark.parametrize("through_httpx", [False, True])
def test_no_number_of_cancellations_ends_a_held_write_early(server: Server, through_httpx: bool) -> None:
    async def write() -> None:
        async with async_client(server.url, through_httpx, 1.5) as client:
            server.script = [[telling_the_time()], [SILENCE]]
            with pytest.raises(tarn.TarnError):
                await client.records("d").get(1)
            task = asyncio.ensure_future(client.records("d").delete(1))
            while not task.done():
                await asyncio.sleep(0.01)
                if len(server.heads) == 2:
                    task.cancel()
            assert task.cancelled() or isinstance(task.exception(), tarn.OutcomeUnknownError)

    asyncio.run(write())
    assert deadline_has_passed(server.heads[1])


@pytest.mark.parametrize("through_httpx", [False, True])
def test_a_cancelled_write_ends_with_its_answer(held: Held, through_httpx: bool) -> None:
    async def write() -> None:
        loop = asyncio.get_running_loop()
        async with async_client(held.url, through_httpx, 40) as client:
            held.serve(lambda: loop.call_soon_threadsafe(task.cancel))
            with pytest.raises(tarn.TarnError):
                await client.records("d").get(1)
            task = asyncio.ensure_future(client.records("d").delete(1))
            await asyncio.wait([task])
            assert task.cancelled()
            assert held.answered
            assert not deadline_has_passed(held.head)

    asyncio.run(write())


@pytest.mark.parametrize("through_httpx", [False, True])
def test_the_wait_for_a_connection_doesnt_use_up_a_deadline(
    server: Server, through_httpx: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tarn._http._ASYNC_CONNECTIONS", 1)
    now_ms = int(time.time() * 1000)
    server.script = [[telling_the_time()], [SILENCE], [b"HTTP/1.1 400 Bad Request\r\ncontent-length: 0\r\n\r\n"]]

    async def write() -> None:
        http = httpx.AsyncClient(timeout=40, limits=httpx.Limits(max_connections=1), trust_env=False)
        async with http, tarn.AsyncClient(server.url, http=http if through_httpx else None) as client:
            with pytest.raises(tarn.TarnError):
                await client.records("d").get(1)
            ahead = asyncio.ensure_future(client.records("d").get(1))
            while len(server.script) > 1:
                await asyncio.sleep(0.01)
            queued = asyncio.ensure_future(client.records("d").delete(1))
            await asyncio.sleep(1)
            ahead.cancel()
            with pytest.raises(tarn.TarnError):
                await queued

    asyncio.run(write())
    assert int(server.heads[2].partition("tarn-deadline: ")[2].split()[0]) >= now_ms + 32_000 + 750


def test_nor_does_a_threads_wait_for_httpxs_pool(server: Server) -> None:
    now_ms = int(time.time() * 1000)
    unfinished = b"HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n"
    server.script = [[telling_the_time()], [unfinished], [b"HTTP/1.1 400 Bad Request\r\ncontent-length: 0\r\n\r\n"]]
    http = httpx.Client(timeout=40, limits=httpx.Limits(max_connections=1), trust_env=False)

    with http, tarn.Client(server.url, http=http) as client:
        with pytest.raises(tarn.TarnError):
            client.records("d").get(1)
        ahead = http.send(http.build_request("POST", server.url, content=b"{}"), stream=True)
        threading.Timer(1, ahead.close).start()
        with pytest.raises(tarn.TarnError):
            client.records("d").delete(1)

    assert int(server.heads[2].partition("tarn-deadline: ")[2].split()[0]) >= now_ms + 32_000 + 750


def test_anyio_doesnt_keep_cancelling_a_write_that_waits(server: Server, monkeypatch: pytest.MonkeyPatch) -> None:
    server.script = [[telling_the_time()], [SILENCE]]
    waits: list[object] = []
    wait = asyncio.wait

    def counted(*arguments: Any, **options: Any) -> Any:
        waits.append(arguments)
        return wait(*arguments, **options)

    async def write() -> None:
        async with tarn.AsyncClient(server.url, timeout=1.5) as client:
            with pytest.raises(tarn.TarnError):
                await client.records("d").get(1)
            with anyio.move_on_after(0.3):
                await client.records("d").delete(1)

    monkeypatch.setattr(asyncio, "wait", counted)
    asyncio.run(write())
    assert len(waits) < 10


def test_a_write_that_a_signal_interrupts_ends_with_its_answer(held: Held) -> None:
    class Timeout(BaseException):
        """As gevent's."""

    def handle(*_: Any) -> None:
        raise Timeout

    caller = threading.get_ident()
    before = signal.signal(signal.SIGUSR1, handle)
    held.serve(lambda: signal.pthread_kill(caller, signal.SIGUSR1))
    try:
        with tarn.Client(held.url) as client:
            with pytest.raises(tarn.TarnError):
                client.records("d").get(1)
            with pytest.raises(Timeout):
                client.records("d").delete(1)
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert held.answered
    assert not deadline_has_passed(held.head)
