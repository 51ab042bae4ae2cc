"""The client's own connections, blocking and async, against a scripted server on a real socket."""

import asyncio
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import httpx
import pytest

import tarn

BODY = b'{"version":1,"lag_ms":0,"session":"s","values":[{"n":%d}]}'
CLOSE, SILENCE = b"close", b"silence"
Run = Callable[..., Any]


def ok(n: int = 1, headers: bytes = b"") -> bytes:
    return b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n%b\r\n%b" % (len(BODY % n), headers, BODY % n)


class Server:
    """Answers each request with the next step of its script: pieces to send, and perhaps a close."""

    def __init__(self) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=256)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.script: list[list[bytes]] = []
        self.heads: list[str] = []
        self.connections = 0
        self.tls: ssl.SSLContext | None = None
        self.closed = threading.Event()
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                connection = self.listener.accept()[0]
                self.connections += 1
                threading.Thread(target=self._serve, args=(connection,), daemon=True).start()

    def _secure(self, connection: socket.socket) -> socket.socket:
        return self.tls.wrap_socket(connection, server_side=True) if self.tls else connection

    def _serve(self, connection: socket.socket) -> None:
        with suppress(OSError), self._secure(connection) as connection, connection.makefile("rb") as requests:
            pieces: list[bytes] = []
            while CLOSE not in pieces and (first := requests.readline()):
                head = first + b"".join(iter(requests.readline, b"\r\n"))
                self.heads.append(head.decode())
                requests.read(int(head.lower().rpartition(b"content-length: ")[2].split()[0]))
                pieces = self.script.pop(0)
                for piece in pieces:
                    if piece not in (CLOSE, SILENCE):
                        connection.sendall(piece)
        self.closed.set()


@pytest.fixture
def server() -> Iterator[Server]:
    started = Server()
    yield started
    started.listener.close()


@pytest.fixture(params=["blocking", "async"])
def connect(request: pytest.FixtureRequest) -> Iterator[Callable[..., Run]]:
    """Makes a client, as a function from a method's name and arguments to its result."""
    loop = asyncio.new_event_loop()
    clients: list[Any] = []

    def finish(result: Any) -> Any:
        if request.param == "blocking":
            return result
        loop.run_until_complete(asyncio.sleep(0.01))
        return loop.run_until_complete(result)

    def make(*urls: str, through_httpx: bool = False, **options: Any) -> Run:
        if through_httpx:
            login = options.pop("credentials").httpx_options() if "credentials" in options else {}
            http = httpx.Client if request.param == "blocking" else httpx.AsyncClient
            options = {"http": http(trust_env=False, **login, **options)}
        clients.append((tarn.Client if request.param == "blocking" else tarn.AsyncClient)(urls, **options))
        dataset = clients[-1].records("d")
        return lambda method, *arguments: finish(getattr(dataset, method)(*arguments))

    yield make
    for client in clients:
        finish(client.close())
    loop.close()


def test_answers_in_pieces_or_chunks_share_one_connection(server: Server, connect: Callable[..., Run]) -> None:
    chunks = b"".join(b"%x\r\n%b\r\n" % (len(part), part) for part in ((BODY % 2)[:9], (BODY % 2)[9:], b""))
    server.script = [
        [bytes([byte]) for byte in ok(1)],
        [b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n", chunks],
    ]
    run = connect(server.url)
    assert [run("get", 1).value, run("get", 1).value] == [{"n": 1}, {"n": 2}]
    assert server.connections == 1


@pytest.mark.parametrize("headers", [b"", b"connection: close\r\n"])
def test_a_write_avoids_a_connection_that_was_closed(
    server: Server, connect: Callable[..., Run], headers: bytes
) -> None:
    server.script = [[ok(1, headers), CLOSE], [ok()]]
    run = connect(server.url)
    run("get", 1)
    server.closed.wait()
    run("delete", 1)
    assert server.connections == 2


@pytest.mark.parametrize("answer", [[CLOSE], [ok()[:-3], CLOSE], [b"-ERR not HTTP\r\n"], [SILENCE], [ok(7)[:-3]]])
def test_a_write_without_a_whole_answer_is_in_doubt(
    server: Server, connect: Callable[..., Run], answer: list[bytes]
) -> None:
    server.script = [answer, [ok(2)]]
    run = connect(server.url, timeout=1)
    with pytest.raises(tarn.OutcomeUnknownError):
        run("delete", 1)
    assert run("get", 1).value == {"n": 2}
    assert (len(server.heads), server.connections) == (2, 2)


def test_a_write_moves_on_from_a_gateway_that_takes_no_connection(server: Server, connect: Callable[..., Run]) -> None:
    server.script = [[ok()]]
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        connect(f"http://127.0.0.1:{deaf.getsockname()[1]}", server.url)("delete", 1)


def test_a_url_may_have_a_login_and_a_path(server: Server, connect: Callable[..., Run]) -> None:
    server.script = [[ok()]]
    connect(server.url.replace("//", "//ann:p%40ss@") + "/tarn/")("get", 1)
    assert server.heads[0].startswith("POST /tarn/v1/datasets/d/get HTTP/1.1")
    assert "authorization: Basic YW5uOnBAc3M=" in server.heads[0]


def certificate(folder: Path, name: str, *issuer: str) -> Path:
    """For 127.0.0.1. It is self-signed unless options name an issuer."""
    request = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem"
    command = [*request.split(), "-addext", "subjectAltName=IP:127.0.0.1", *issuer]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)
    return folder / f"{name}.pem"


def test_a_password_goes_only_to_a_gateway_of_the_cluster(
    server: Server, connect: Callable[..., Run], tmp_path: Path
) -> None:
    own, other, password = certificate(tmp_path, "own"), certificate(tmp_path, "other"), tmp_path / "password"
    server.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.tls.load_cert_chain(own, own.with_suffix(".key"))
    server.script = [[ok()], [ok()]]
    url = server.url.replace("http", "https")
    password.write_text("first\n")
    with pytest.raises(tarn.TarnError, match="CERTIFICATE_VERIFY_FAILED"):
        connect(url, credentials=tarn.Credentials(password, other))("get", 1)
    with pytest.raises(ValueError, match="only to https"):
        connect(server.url, credentials=tarn.Credentials(password, own))("get", 1)

    run = connect(url, credentials=tarn.Credentials(password, own))
    run("get", 1)
    password.write_text("second")
    run("get", 1)
    assert [head.split("Bearer ")[1].split()[0] for head in server.heads] == ["first", "second"]
    assert server.connections == 2


def test_many_tasks_share_a_bounded_number_of_connections_and_a_cancelled_one_spoils_none(server: Server) -> None:
    server.script = [[SILENCE]] + [[ok(2)]] * 500

    async def read() -> list[Any]:
        async with tarn.AsyncClient(server.url) as client:
            cancelled = asyncio.ensure_future(client.records("d").get(1))
            while len(server.script) > 500:
                await asyncio.sleep(0.01)
            cancelled.cancel()
            return [answer.value for answer in await asyncio.gather(*(client.records("d").get(1) for _ in range(500)))]

    assert asyncio.run(read()) == [{"n": 2}] * 500
    assert server.connections <= 101


def test_a_farewell_after_an_answer_is_not_taken_for_it(server: Server, connect: Callable[..., Run]) -> None:
    refusal = b'{"error":{"code":"OVERLOADED","message":"No room"}}'
    farewell = b"HTTP/1.1 429 Too Many Requests\r\ncontent-length: %d\r\n\r\n%b" % (len(refusal), refusal)
    server.script = [[ok(1) + farewell], [ok(2)]]
    run = connect(server.url)
    run("delete", 1)
    assert run("get", 1).value == {"n": 2}
    assert server.connections == 2


def test_an_intermediate_authority_is_trusted_without_its_root(
    server: Server, connect: Callable[..., Run], tmp_path: Path
) -> None:
    """H1935."""
    root = certificate(tmp_path, "root")
    own = certificate(tmp_path, "own", "-CA", str(root), "-CAkey", str(root.with_suffix(".key")))
    node = certificate(tmp_path, "node", "-CA", str(own), "-CAkey", str(own.with_suffix(".key")))
    (tmp_path / "password").write_text("first")
    server.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.tls.load_cert_chain(node, node.with_suffix(".key"))
    server.script = [[ok(3)]]
    run = connect(server.url.replace("http", "https"), credentials=tarn.Credentials(tmp_path / "password", own))
    assert run("get", 1).value == {"n": 3}


@pytest.mark.parametrize("through_httpx", [False, True])
def test_a_retired_authority_is_no_longer_trusted(
    server: Server, connect: Callable[..., Run], tmp_path: Path, through_httpx: bool
) -> None:
    old, new = certificate(tmp_path, "old"), certificate(tmp_path, "new")
    trusted, password = tmp_path / "ca.pem", tmp_path / "password"
    trusted.write_text(old.read_text() + new.read_text())
    password.write_text("first")
    server.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.tls.load_cert_chain(old, old.with_suffix(".key"))
    server.script = [[ok()]] * 3
    credentials = tarn.Credentials(password, trusted)
    run = connect(server.url.replace("http", "https"), credentials=credentials, through_httpx=through_httpx)
    run("get", 1)

    trusted.write_text(new.read_text())
    if through_httpx:
        run("get", 1)  # It ends the kept connection.
    with pytest.raises(tarn.TarnError, match="CERTIFICATE_VERIFY_FAILED"):
        run("get", 1)


@pytest.mark.parametrize("through_httpx", [False, True])
def test_a_write_has_a_deadline_by_the_gateways_clock(
    server: Server, connect: Callable[..., Run], through_httpx: bool
) -> None:
    started_ms = int(time.time() * 1000)
    gateway_ms = started_ms + 3_600_000
    late = b'{"error":{"code":"DEADLINE_PASSED","message":"Late"}}'
    clock = b"Tarn-Time: %d\r\nTarn-Clock: run:5\r\n" % gateway_ms
    refusal = b"HTTP/1.1 408 Timeout\r\n%bcontent-length: %d\r\n\r\n%b" % (clock, len(late), late)
    server.script = [[refusal], [ok()]]

    connect(server.url, timeout=20, through_httpx=through_httpx)("delete", 1)

    took_ms = time.time() * 1000 - started_ms + 1
    first_ms, second_ms = (int(head.split("tarn-deadline: ")[1].split()[0]) for head in server.heads)
    assert first_ms == 0
    assert -1 <= second_ms - gateway_ms - 16_000 <= took_ms
    assert "tarn-clock: run:5" in server.heads[1]


@pytest.mark.parametrize("through_httpx", [False, True])
def test_a_write_must_arrive_promptly_and_gets_longer_while_it_is_refused_as_late(
    server: Server, connect: Callable[..., Run], through_httpx: bool
) -> None:
    """S1962."""

    def refusal(code: bytes) -> list[bytes]:
        body = b'{"error":{"code":"%b","message":"Late"}}' % code
        return [b"HTTP/1.1 408 Timeout\r\nTarn-Time: 1000000\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body)]

    server.script = [refusal(b"DEADLINE_PASSED"), refusal(b"ARRIVED_LATE"), refusal(b"ARRIVED_LATE"), [ok()]]
    started = time.monotonic()

    connect(server.url, timeout=20, through_httpx=through_httpx)("delete", 1)

    took_ms = (time.monotonic() - started) * 1000
    allowed_ms = [int(head.split("tarn-arrive-by: ")[1].split()[0]) - 1_000_000 for head in server.heads[1:]]
    assert len(allowed_ms) == 3
    for least_ms, ms in zip([250, 500, 1000], allowed_ms, strict=True):
        assert least_ms <= ms <= least_ms + 3 * took_ms + 5


def test_a_deadline_goes_by_the_own_clock_if_a_proxy_hides_the_gateways(
    server: Server, connect: Callable[..., Run]
) -> None:
    started_ms = time.time() * 1000
    late = b'{"error":{"code":"DEADLINE_PASSED","message":"Late"}}'
    server.script = [[b"HTTP/1.1 408 Timeout\r\ncontent-length: %d\r\n\r\n%b" % (len(late), late)], [ok()]]
    connect(server.url, timeout=20)("delete", 1)
    assert int(server.heads[1].split("tarn-deadline: ")[1].split()[0]) > started_ms


@pytest.mark.parametrize("headers", [b"tarn-request: other\r\n", b"tarn-time: 1\r\n"])
def test_an_answer_to_another_request_of_a_shared_httpx_client_is_refused(
    server: Server, connect: Callable[..., Run], headers: bytes
) -> None:
    server.script = [[ok(1, headers)]]
    with pytest.raises(tarn.TarnError, match="another request"):
        connect(server.url, through_httpx=True)("get", 1)


def test_a_read_that_is_cancelled_at_any_step_leaves_httpx_its_connection(server: Server) -> None:
    server.script = [[ok()]] * 1000

    async def read() -> None:
        http = httpx.AsyncClient(limits=httpx.Limits(max_connections=1, keepalive_expiry=0), trust_env=False)
        async with tarn.AsyncClient(server.url, http=http) as client:
            for steps in range(60):
                cancelled = asyncio.ensure_future(client.records("d").get(1))
                for _ in range(steps):
                    await asyncio.sleep(0)
                cancelled.cancel()
                await client.records("d").get(1)

    asyncio.run(read())


def test_a_cancelled_write_closes_its_httpx_connection(server: Server) -> None:
    server.script = [[SILENCE]]

    async def write() -> None:
        async with tarn.AsyncClient(server.url, http=httpx.AsyncClient(timeout=60, trust_env=False)) as client:
            cancelled = asyncio.ensure_future(client.records("d").delete(1))
            while server.script:
                await asyncio.sleep(0.01)
            cancelled.cancel()
            await asyncio.wait([cancelled])
            assert server.closed.wait(20)

    asyncio.run(write())
