"""The online store's writes, against a mock."""

import asyncio
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime, timezone
from types import SimpleNamespace
from typing import Any

import httpx
import pytest
from feast.protos.feast.types.EntityKey_pb2 import EntityKey
from feast.protos.feast.types.Value_pb2 import Value
from test_connections import Server

import tarn
from tarn._owners import Owned, this_process
from tarn.feast import TarnOnlineStore

NOON = datetime(2030, 1, 1, 12, tzinfo=timezone.utc)
OPTIONS = SimpleNamespace(gateways=["http://east.invalid"], password_file=None, ca_file=None)
CONFIG: Any = SimpleNamespace(project="p", entity_key_serialization_version=3, online_store=OPTIONS)
VIEW = SimpleNamespace(name="stats")


class LaggingGateway:
    """A read shows only the writes that its session's token names. The latest event wins, then the latest write."""

    def __init__(self, concurrent_writes: int) -> None:
        self.together = threading.Barrier(concurrent_writes)
        self.lock = threading.Lock()
        self.writes: list[Any] = []
        self.first_known = 0
        self.most_keys = 10_000
        self.refusals: list[str] = []

    def __call__(self, request: httpx.Request) -> httpx.Response:
        body = json.loads(request.content)
        seen = json.loads(body.get("session") or "[]")
        if any(number < self.first_known for number in seen):
            message = "The session is not from dataset p.stats, but from another"
            return httpx.Response(400, json={"error": {"code": "INVALID", "message": message}})
        if self.refusals:
            return httpx.Response(400, json={"error": {"code": "INVALID", "message": self.refusals.pop()}})
        if len(body.get("keys", [])) > self.most_keys:
            return httpx.Response(413, json={"error": {"code": "TOO_LARGE", "message": "Too large"}})
        if "writes" in body:
            with suppress(threading.BrokenBarrierError):
                self.together.wait(1)
            with self.lock:
                seen += range(len(self.writes), len(self.writes) + len(body["writes"]))
                self.writes += body["writes"]
        values = [self.row(key, seen) for key in body.get("keys", [])]
        return httpx.Response(200, json={"version": 1, "lag_ms": 0, "session": json.dumps(seen), "values": values})

    def row(self, key: Any, seen: list[int]) -> Any:
        rows = [self.writes[number]["value"] for number in reversed(seen) if self.writes[number]["key"] == key]
        row = max(rows, key=lambda row: row["_event_micros"], default=None)
        return row and {**row, "clicks": row["clicks"]["$bytes"]}


class Store(TarnOnlineStore):
    def write(self, user: int, clicks: int) -> None:
        self.online_write_batch(CONFIG, VIEW, [(entity(user), {"clicks": Value(int64_val=clicks)}, NOON, None)], None)

    def clicks(self, *users: int) -> list[Any]:
        rows = self.online_read(CONFIG, VIEW, [entity(user) for user in users], ["clicks"])
        return [values and values["clicks"].int64_val for _, values in rows]


def entity(user: int) -> Any:
    return EntityKey(join_keys=["user"], entity_values=[Value(int64_val=user)])


@pytest.fixture(autouse=True)
def gateway(monkeypatch: pytest.MonkeyPatch) -> LaggingGateway:
    lagging = LaggingGateway(concurrent_writes=1)
    http = httpx.Client(transport=httpx.MockTransport(lagging))
    monkeypatch.setattr("tarn.feast._links", Owned(this_process, dict))
    monkeypatch.setattr("tarn.feast.Client", lambda urls, credentials: tarn.Client(urls, http=http))
    return lagging


def test_a_process_reads_through_one_store_what_it_has_just_written_through_another() -> None:
    Store().write(1, 10)
    assert Store().clicks(1) == [10]


def test_a_process_reads_what_it_has_just_written() -> None:
    store = Store()
    store.write(1, 10)
    store.write(2, 20)
    assert store.clicks(1, 2, 3) == [10, 20, None]


def test_a_process_reads_its_write_however_long_a_replica_lags(monkeypatch: pytest.MonkeyPatch) -> None:
    """W1966."""
    store = Store()
    store.write(1, 10)
    now = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: now() + 86_400)
    store.write(2, 20)
    assert store.clicks(1, 2) == [10, 20]


def test_a_session_that_a_loss_has_ended_is_given_up(gateway: LaggingGateway) -> None:
    store = Store()
    store.write(1, 10)
    gateway.refusals = ["The session's token was shortened before the log lost data of p.stats. Start a new session"]
    assert store.clicks(1) == [None]


def test_a_process_reads_what_all_its_threads_have_just_written(gateway: LaggingGateway) -> None:
    gateway.together = threading.Barrier(2)
    store = Store()
    with ThreadPoolExecutor(2) as threads:
        list(threads.map(store.write, [1, 2], [10, 20]))
    assert store.clicks(1, 2) == [10, 20]


@pytest.mark.parametrize("reads_first", [False, True])
def test_a_dataset_that_is_made_again_gets_a_new_session(gateway: LaggingGateway, reads_first: bool) -> None:
    store = Store()
    store.write(1, 10)
    gateway.first_known = len(gateway.writes)
    if reads_first:
        assert store.clicks(1) == [None]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda user: store.write(user, 20), range(8)))
    assert store.clicks(*range(8)) == [20] * 8


def test_a_row_loses_its_created_time_only_if_the_view_lacks_that(gateway: LaggingGateway) -> None:
    rows: Any = [(entity(1), {"clicks": Value(int64_val=1)}, NOON, NOON)]
    gateway.refusals = ["Field 'clicks' is not in the schema, which has _event_micros, _created_micros"]
    with pytest.raises(tarn.TarnError, match="clicks"):
        Store().online_write_batch(CONFIG, VIEW, rows, None)
    assert not gateway.writes

    gateway.refusals = ["Field '_created_micros' is not in the schema, which has _event_micros, clicks"]
    Store().online_write_batch(CONFIG, VIEW, rows, None)
    assert [sorted(write["value"]) for write in gateway.writes] == [["_event_micros", "clicks"]]


def test_an_on_demand_view_stores_only_its_features(gateway: LaggingGateway) -> None:
    view = SimpleNamespace(name="stats", write_to_online_store=True, features=[SimpleNamespace(name="clicks")])
    values = {"clicks": Value(int64_val=1), "user": Value(int64_val=2)}
    Store().online_write_batch(CONFIG, view, [(entity(2), values, NOON, None)], None)
    assert set(gateway.writes[0]["value"]) == {"clicks", "_event_micros"}


def test_a_read_that_is_too_large_for_one_answer_is_split(gateway: LaggingGateway) -> None:
    store = Store()
    for user in range(5):
        store.write(user, user + 1)
    gateway.most_keys = 2
    assert store.clicks(*range(5)) == [1, 2, 3, 4, 5]
    gateway.most_keys = 0
    with pytest.raises(tarn.TarnError, match="large"):
        store.clicks(0, 1)


def test_async_reads_with_deadlines_leave_a_frozen_gateway(monkeypatch: pytest.MonkeyPatch) -> None:
    async def read() -> Any:
        for _ in range(10):
            with suppress(asyncio.TimeoutError):
                return await asyncio.wait_for(Store().online_read_async(CONFIG, VIEW, [entity(1)], ["clicks"]), 0.6)
        frozen.close()

    healthy = Server()
    body = b'{"version":1,"lag_ms":0,"session":"s","values":[null]}'
    healthy.script = [[b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body)]] * 10
    with healthy.listener, socket.create_server(("127.0.0.1", 0)) as frozen:
        monkeypatch.setattr("tarn.feast.Client", tarn.Client)
        monkeypatch.setattr(OPTIONS, "gateways", [f"http://127.0.0.1:{frozen.getsockname()[1]}", healthy.url])
        assert asyncio.run(read()) == [(None, None)]
