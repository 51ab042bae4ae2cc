"""When AsyncClient leaves a gateway for the next."""

import asyncio
import socket
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import httpx
import pytest
from test_connections import SILENCE, Server, ok

import tarn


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


@pytest.mark.parametrize("kind", ["blocking", "async", "httpx"])
def test_a_reads_own_timeout_ends_its_wait_for_a_frozen_gateway(
    frozen: socket.socket, healthy: Server, kind: str
) -> None:
    urls = [url(frozen), healthy.url]
    blocking = tarn.Client(urls, http=httpx.Client(timeout=600)) if kind == "httpx" else tarn.Client(urls, timeout=600)
    waiting = tarn.AsyncClient(urls, timeout=600)

    def read(timeout: float) -> tarn.Value[tarn.Record]:
        if kind == "async":
            return asyncio.run(waiting.records("d").get(1, timeout=timeout))
        return blocking.records("d").get(1, timeout=timeout)

    with blocking:
        with pytest.raises(tarn.TarnError, match="UNAVAILABLE"):
            read(0.2)
        assert not healthy.heads
        read(60)
        assert healthy.heads
