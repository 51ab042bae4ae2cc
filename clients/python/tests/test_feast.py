"""The online store, through real Feast and, where it needs one, a real cluster."""

import asyncio
import json
import threading
import uuid
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import pandas as pd
import pytest

import tarn
from tarn._flight import Flight
from tarn._http import Address, AsyncConnections, Connections, Message, Response

feast = pytest.importorskip("feast")

NOON = datetime.now(timezone.utc).replace(microsecond=0) - timedelta(days=1)
COLUMNS = ["driver", "at", "trips", "name", "route"]


def view(name: str, path: Path, *columns: str) -> Any:
    types = {"trips": feast.types.Int64, "name": feast.types.String, "route": feast.types.Array(feast.types.Float32)}
    return feast.FeatureView(
        name=name,
        entities=[driver()],
        schema=[feast.Field(name=column, dtype=types[column]) for column in columns],
        source=feast.FileSource(name="drivers", path=str(path), timestamp_field="at"),
    )


def driver() -> Any:
    return feast.Entity(name="driver", join_keys=["driver"], value_type=feast.ValueType.INT64)


@pytest.fixture
def project(gateway: str, tmp_path: Path) -> str:
    name = f"p{uuid.uuid4().hex}"
    configure(tmp_path, name, gateway)
    return name


def configure(folder: Path, name: str, gateway: str) -> None:
    (folder / "feature_store.yaml").write_text(
        f"project: {name}\nprovider: local\nregistry: registry.db\nentity_key_serialization_version: 3\n"
        f"online_store:\n  type: tarn.feast.TarnOnlineStore\n  gateways: [{gateway}]\n  partitions: 2\n"
    )


def test_a_blocking_request_starts_no_loop_and_no_thread(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Under gevent all callers share a thread, so each would meet the loops of the others."""
    requests: list[tuple[str, object, object]] = []

    def answer(connections: Connections, address: Address, message: Message, flight: Flight) -> Response:
        requests.append((message.path, asyncio._get_running_loop(), threading.current_thread()))
        absent = {"version": 1, "lag_ms": 7, "session": "", "values": [None]}
        return Response(200, json.dumps({"results": [absent, absent]}).encode())

    async def in_a_loop() -> object:
        assert store.get_online_features(features, [{"driver": 1}]).lag_ms == 7
        return asyncio.get_running_loop()

    configure(tmp_path, "mocked", "http://east.invalid")
    path, features = tmp_path / "drivers.parquet", ["stats:trips", "profile:name"]
    pd.DataFrame([(1, NOON, 1, "a", [0.5])], columns=COLUMNS).to_parquet(path)
    monkeypatch.setattr("tarn.feast.TarnOnlineStore.update", lambda *_, **__: None)
    monkeypatch.setattr(Connections, "send", answer)
    store = feast.FeatureStore(str(tmp_path))
    store.apply([driver(), view("stats", path, "trips"), view("profile", path, "name")])

    assert store.get_online_features(features, [{"driver": 1}]).to_dict()["name"] == [None]
    loop = asyncio.run(in_a_loop())
    assert requests == [("/v1/get", None, threading.current_thread()), ("/v1/get", loop, threading.current_thread())]


def test_a_late_row_does_not_replace_its_correction(project: str, client: tarn.Client, tmp_path: Path) -> None:
    def row(trips: int, made_hours: int) -> pd.DataFrame:
        return pd.DataFrame([{"driver": 1, "at": NOON, "made": NOON + timedelta(hours=made_hours), "trips": trips}])

    def after_writing(*rows: pd.DataFrame) -> Any:
        for written in rows:
            store.write_to_online_store("stats", written)
        return store.get_online_features(["stats:trips"], [{"driver": 1}]).to_dict()["trips"]

    row(0, 0).to_parquet(tmp_path / "rows.parquet")
    stats = view("stats", tmp_path / "rows.parquet", "trips")
    stats.batch_source.created_timestamp_column = "made"
    store = feast.FeatureStore(str(tmp_path))
    store.apply([driver(), stats])
    # As release 0.2.0 defined it.
    types = {"_entity_key": "bytes", "_event_micros": "long", "trips": ["null", "bytes"]}
    fields = [{"name": name, "type": kind} for name, kind in types.items()]
    dataset = client.records(f"{project}.stats")
    dataset.drop()
    dataset.define(["_entity_key"], {"type": "record", "name": "Features", "fields": fields}, order_by="_event_micros")
    assert after_writing(row(9, 0)) == [9]

    store.apply([driver(), stats])
    assert after_writing(row(12, 2), row(10, 1)) == [12]
    assert after_writing(row(13, 3)) == [13]
    store.teardown()


def test_apply_materialize_read_and_tear_down(
    project: str, client: tarn.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path = tmp_path / "drivers.parquet"
    rows = [(1, NOON, 2**60 + 1, "é", [0.5, 1.0]), (2, NOON, 7, None, [2.0])]
    pd.DataFrame(rows, columns=COLUMNS).to_parquet(path)
    store = feast.FeatureStore(str(tmp_path))
    store.apply([driver(), view("stats", path, "trips"), view("profile", path, "name")])
    store.apply([driver(), view("stats", path, "trips", "route"), view("profile", path, "name")])
    store.materialize(NOON - timedelta(hours=1), NOON + timedelta(hours=1))

    features = ["stats:trips", "stats:route", "profile:name"]
    entities = [{"driver": 2}, {"driver": 9}, {"driver": 1}]
    expected: dict[str, list[Any]] = {
        "driver": [2, 9, 1],
        "trips": [7, None, 2**60 + 1],
        "route": [[2.0], None, [0.5, 1.0]],
        "name": [None, None, "é"],
    }
    paths = []
    send, send_async = Connections.send, AsyncConnections.send

    def counted(connections: Connections, address: Address, message: Message, flight: Flight) -> Response:
        paths.append(message.path)
        return send(connections, address, message, flight)

    async def counted_async(
        connections: AsyncConnections, address: Address, message: Message, flight: Flight
    ) -> Response:
        paths.append(message.path)
        return await send_async(connections, address, message, flight)

    async def both_ways_in_a_running_loop() -> list[Any]:
        awaited = await store.get_online_features_async(features, entities)
        assert awaited.lag_ms > 0
        return [awaited.to_dict(), store.get_online_features(features, entities).to_dict()]

    monkeypatch.setattr(Connections, "send", counted)
    monkeypatch.setattr(AsyncConnections, "send", counted_async)
    answer = store.get_online_features(features, entities)
    assert answer.to_dict() == expected
    assert answer.to_dict(include_event_timestamps=True)["trips__ts"][0] == NOON.timestamp()
    assert 0 < answer.lag_ms < 2**31
    assert asyncio.run(both_ways_in_a_running_loop()) == [expected, expected]
    assert paths == ["/v1/get"] * 3

    late_and_new = [(1, NOON - timedelta(seconds=1), 0, "", [0.0]), (2, NOON + timedelta(seconds=1), 8, "", [0.0])]
    store.write_to_online_store("stats", pd.DataFrame(late_and_new, columns=COLUMNS))
    assert store.get_online_features(["stats:trips"], entities).to_dict()["trips"] == [8, None, 2**60 + 1]
    assert store.get_online_features(["stats:trips"], entities).lag_ms > 0
    many = store.get_online_features(["stats:trips"], {"driver": list(range(10_005))}).to_dict()["trips"]
    assert many == [None, 2**60 + 1, 8] + [None] * 10_002

    store.teardown()
    with pytest.raises(tarn.TarnError, match="NOT_FOUND"):
        client.records(f"{project}.stats").get(b"k")
