"""When a client leaves a gateway for the next."""

import asyncio
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import httpx
import pytest
from test_connections import CLOSE, SILENCE, Server, ok

import tarn

EMPTY = b'{"reset":false,"rows":[],"next":"token","more":false,"version":1,"lag_ms":1}'
NO_CHANGES = b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%b" % (len(EMPTY), EMPTY)


@pytest.fixture
def healthy() -> Iterator[Server]:
    server = Server()
    server.script = [[ok()]] * 100
    with server.listener:
        yield server


@pytest.fixture
def frozen() -> Iterator[socket.socket]:
    """Its kernel takes connections and requests."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener


def url(listener: socket.socket) -> str:
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_callers_with_deadlines_leave_a_frozen_gateway(frozen: socket.socket, healthy: Server) -> None:
    async def read() -> None:
        async with tarn.AsyncClient([url(frozen), healthy.url]) as client:
            for _ in range(10):
                with suppress(asyncio.TimeoutError):
                    await asyncio.wait_for(client.records("d").get(1), 0.4)

    asyncio.run(read())
    assert healthy.heads, "No read went to the healthy gateway"


def test_a_write_moves_on_from_a_connection_that_ends_before_it_is_used(
    frozen: socket.socket, healthy: Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    connect = asyncio.BaseEventLoop.create_connection

    async def on_a_busy_loop(loop: Any, protocol: Any, host: str, port: int, **options: Any) -> Any:
        """The first gateway's refusal is handled before the caller's task runs again."""
        transport, stream = await connect(loop, protocol, host, port, **options)
        if port == frozen.getsockname()[1]:
            frozen.accept()[0].close()
            while not transport.is_closing():
                await asyncio.sleep(0)
            await asyncio.sleep(0)
        return transport, stream

    async def write() -> None:
        async with tarn.AsyncClient([url(frozen), healthy.url], timeout=2) as client:
            await client.records("d").delete(1)

    monkeypatch.setattr(asyncio.BaseEventLoop, "create_connection", on_a_busy_loop)
    monkeypatch.setattr("tarn._http.CONNECT_S", 60)
    asyncio.run(write())


def test_a_cancelled_write_that_a_proxy_holds_can_no_longer_land(healthy: Server) -> None:
    async def write() -> None:
        async with tarn.AsyncClient(healthy.url, timeout=3) as client:
            await client.records("d").get(1)
            held = asyncio.ensure_future(client.records("d").delete(1))
            while len(healthy.heads) < 2 and not held.done():
                await asyncio.sleep(0.01)
            held.cancel()
            await asyncio.wait([held])

    healthy.script = [[ok(headers=b"tarn-time: %d\r\n" % (time.time() * 1000))], [SILENCE]]
    asyncio.run(write())
    deadline_ms = int(healthy.heads[1].partition("tarn-deadline: ")[2].split()[0])
    assert deadline_ms <= time.time() * 1000, "A gateway would take the held write after its caller's next one"


def reader(kind: str, urls: list[str]) -> Callable[..., Any]:
    """Takes a method's name and its arguments."""
    if kind == "async":
        waiting = tarn.AsyncClient(urls, timeout=600).records("d")
        return lambda method, *arguments, **options: asyncio.run(getattr(waiting, method)(*arguments, **options))
    client = tarn.Client(urls, http=httpx.Client(timeout=600)) if kind == "httpx" else tarn.Client(urls, timeout=600)
    return lambda method, *arguments, **options: getattr(client.records("d"), method)(*arguments, **options)


@pytest.mark.parametrize("kind", ["blocking", "async", "httpx"])
def test_a_reads_own_timeout_ends_its_wait_for_a_frozen_gateway(frozen: socket.socket, kind: str) -> None:
    with pytest.raises(tarn.TarnError, match="UNAVAILABLE"):
        reader(kind, [url(frozen)])("get", 1, timeout=0.2)


@pytest.mark.parametrize(
    ("kind", "timeout"), [("blocking", 8), ("async", 8), ("httpx", 8), ("blocking", None), ("async", None)]
)
def test_a_read_leaves_a_frozen_gateway_in_time(
    frozen: socket.socket, healthy: Server, kind: str, timeout: float | None
) -> None:
    """H1934 and H1964. The client's own timeout is ten minutes."""
    started = time.monotonic()
    assert reader(kind, [url(frozen), healthy.url])("get", 1, timeout=timeout).value == {"n": 1}
    assert time.monotonic() - started < 600


@pytest.mark.parametrize("kind", ["blocking", "async"])
def test_a_wait_for_changes_goes_on_at_the_next_gateway(frozen: socket.socket, healthy: Server, kind: str) -> None:
    healthy.script = [[NO_CHANGES]]
    assert reader(kind, [url(frozen), healthy.url])("changes", wait=30).next == "token"


@pytest.mark.parametrize("kind", ["blocking", "async"])
def test_a_read_stays_with_a_slow_gateway_that_answers_probes(healthy: Server, kind: str) -> None:
    slow = Server()
    slow.script = [[SILENCE]] + [[ok()]] * 100
    with slow.listener, suppress(tarn.TarnError):
        reader(kind, [slow.url, healthy.url])("get", 1, timeout=3)
    assert slow.heads[1].startswith("GET /icon.svg")
    assert not healthy.heads


@pytest.mark.parametrize("kind", ["blocking", "async"])
@pytest.mark.parametrize("timeout", [None, 60])
def test_a_read_goes_back_to_a_paused_gateway_if_the_next_fails(
    healthy: Server, kind: str, timeout: float | None
) -> None:
    """H2065. The first gateway goes on once the second has refused."""

    class Paused(Server):
        def _serve(self, connection: socket.socket) -> None:
            healthy.closed.wait()
            super()._serve(connection)

    paused = Paused()
    paused.script = [[ok(2)]] * 10
    healthy.script = [[CLOSE]]
    with paused.listener:
        assert reader(kind, [paused.url, healthy.url])("get", 1, timeout=timeout).value == {"n": 2}


def test_waiting_consumers_leave_connections_for_reads(healthy: Server) -> None:
    """H1923."""
    consumers = 120
    healthy.script = [[SILENCE]] * consumers + [[ok()]]

    async def read() -> Any:
        async with tarn.AsyncClient(healthy.url) as client:
            waits = [asyncio.ensure_future(client.records("d").changes(wait=30)) for _ in range(consumers)]
            try:
                while len(healthy.script) > 1:
                    assert not any(wait.done() for wait in waits)
                    await asyncio.sleep(0.01)
                return (await client.records("d").get(1)).value
            finally:
                for wait in waits:
                    wait.cancel()
                await asyncio.wait(waits)

    assert asyncio.run(read()) == {"n": 1}
