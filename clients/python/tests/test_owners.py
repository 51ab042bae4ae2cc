"""Clients across forks and event loops, against a server that answers each get with its key."""

import asyncio
import json
import multiprocessing
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import httpx
import pytest

import tarn

HELD = -1


class Echo(ThreadingHTTPServer):
    """A row has its key and the caller's port. A token counts its session's calls. The key HELD waits for `release`."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.holding, self.release = threading.Event(), threading.Event()
        self.ended = threading.Semaphore(0)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Echo

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        if request["keys"] == [HELD]:
            self.server.holding.set()
            self.server.release.wait()
        rows = [{"key": key, "port": self.client_address[1]} for key in request["keys"]]
        session = str(int(request.get("session") or 0) + 1)
        body = json.dumps({"version": 1, "lag_ms": 0, "session": session, "values": rows}).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body))

    def finish(self) -> None:
        self.server.ended.release()


@pytest.fixture
def echo() -> Iterator[Echo]:
    with Echo() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.release.set()
        server.shutdown()


def in_a_fork(work: Callable[[], Any]) -> Any:
    """Its result, or what it raised."""

    def run() -> None:
        try:
            sending.send(work())
        except Exception as error:
            sending.send(error)

    receiving, sending = multiprocessing.Pipe(duplex=False)
    child = multiprocessing.get_context("fork").Process(target=run)
    child.start()
    try:
        assert receiving.poll(10), "The forked process hangs"
        return receiving.recv()
    finally:
        child.kill()
        child.join()


def blocking_httpx() -> httpx.Client:
    return httpx.Client(trust_env=False, verify=False)


def async_httpx() -> httpx.AsyncClient:
    return httpx.AsyncClient(trust_env=False, verify=False)


def port(dataset: Any) -> Any:
    return dataset.get(1).value["port"]


@pytest.mark.parametrize("http", [None, blocking_httpx])
def test_a_fork_opens_its_own_connections_and_closes_none_of_its_parents(echo: Echo, http: Any) -> None:
    with tarn.Client(echo.url, http=http) as client:
        rows = client.records("d")
        parents = port(rows)
        assert in_a_fork(client.close) is None
        childs = in_a_fork(lambda: port(rows))
        assert isinstance(childs, int)
        assert childs != parents == port(rows)


@pytest.mark.parametrize("user", ["this client", "another client", "the caller"])
def test_a_ready_made_httpx_client_that_was_used_is_refused_in_a_fork(echo: Echo, user: str) -> None:
    http = blocking_httpx()
    client = tarn.Client(echo.url, http=http)
    if user == "the caller":
        http.post(echo.url, json={"keys": []})
    else:
        port(client.records("d"))
    refusal = in_a_fork(
        lambda: port((tarn.Client(echo.url, http=http) if user == "another client" else client).records("d"))
    )
    assert "http=lambda: httpx.Client(...)" in str(refusal)
    assert port(client.records("d"))
    client.close()


def test_one_that_was_not_used_serves_a_fork(echo: Echo) -> None:
    with tarn.Client(echo.url, http=blocking_httpx()) as client:
        assert isinstance(in_a_fork(lambda: port(client.records("d"))), int)


def test_a_session_that_is_busy_at_a_fork_goes_on_there(echo: Echo) -> None:
    with tarn.Client(echo.url) as client, ThreadPoolExecutor(1) as thread:
        session = client.records("d").session("5")
        thread.submit(session.get, HELD)
        echo.holding.wait()
        try:
            assert in_a_fork(lambda: port(session) and session.token) == "6"
        finally:
            echo.release.set()


def test_the_gateway_sees_a_close_though_a_fork_has_the_socket(echo: Echo) -> None:
    with tarn.Client(echo.url) as client:
        port(client.records("d"))
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(60,))
        child.start()
    try:
        assert echo.ended.acquire(timeout=10)
    finally:
        child.kill()
        child.join()


@pytest.mark.parametrize("http", [None, async_httpx])
def test_each_event_loop_has_connections_that_end_with_it(echo: Echo, http: Any) -> None:
    client = tarn.AsyncClient(echo.url, http=http) if http else tarn.AsyncClient(echo.url, timeout=5)
    session = client.records("d").session()

    async def job() -> list[Any]:
        answers: list[Any] = await asyncio.gather(session.get(1), session.get(2))
        return [answer.value["key"] for answer in answers]

    for _ in range(3):
        assert asyncio.run(job()) == [1, 2]
        assert echo.ended.acquire(timeout=10)
    assert in_a_fork(lambda: asyncio.run(job())) == [1, 2]


def test_a_session_takes_turns_among_loops_that_run_at_once(echo: Echo) -> None:
    session = tarn.AsyncClient(echo.url, timeout=5).records("d").session()

    async def job() -> None:
        await asyncio.gather(*(session.get(key) for key in range(20)))

    with ThreadPoolExecutor(3) as threads:
        for done in [threads.submit(asyncio.run, asyncio.wait_for(job(), 10)) for _ in range(3)]:
            done.result()
    assert session.token == "60"


def test_a_ready_made_httpx_client_is_refused_in_a_second_loop(echo: Echo) -> None:
    rows = tarn.AsyncClient(echo.url, http=async_httpx()).records("d")
    asyncio.run(rows.get(1))
    with pytest.raises(RuntimeError, match=r"http=lambda: httpx\.AsyncClient"):
        asyncio.run(rows.get(1))
