"""Values through a real gateway."""

import asyncio
import json
import os
import subprocess
from collections.abc import Callable
from contextlib import closing
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any
from uuid import UUID, uuid4

import numpy as np
import pandas as pd
import pytest

import tarn
from tarn._flight import Flight
from tarn._http import Address, Connections, Message, NoAnswerError, Response

Create = Callable[..., str]
FLOATS = {"type": "array", "items": "float"}


def logical(kind: str, name: str, /, **more: Any) -> dict[str, Any]:
    return {"type": kind, "logicalType": name, **more}


def test_bytes_and_missing_times_never_become_other_text(client: tarn.Client, create: Create) -> None:
    seen = ["null", logical("long", "local-timestamp-micros")]
    rows = client.records(create(id="string", name=["null", "string"], blob=["null", "bytes"], seen=seen)).session()
    rows.put(b"u1", {"name": b"abc", "blob": b"abcd", "seen": np.datetime64("2026-05-06T07:00:00", "ns")})
    assert rows.get("u1").value == {"name": "abc", "blob": "YWJjZA==", "seen": "2026-05-06T07:00:00"}
    assert rows.get_many(np.array([b"u1", b"u2"]), fields=["name"]).values == [{"name": "abc"}, None]

    rows.set("u1", {"name": pd.NaT, "seen": pd.NaT})
    assert rows.get(b"u1").value == {"name": None, "blob": "YWJjZA==", "seen": None}
    for wrong in (lambda: rows.set("u1", {"name": b"\xff"}), lambda: rows.get(b"\xff")):
        with pytest.raises(tarn.TarnError, match=r"INVALID.*(bytes|UTF-8)"):
            wrong()
    with pytest.raises(tarn.TarnError, match="null"):
        rows.get(pd.NaT)
    assert rows.cut().startswith("cut1-")


def test_an_erased_key_takes_no_more_writes(client: tarn.Client, create: Create) -> None:
    rows = client.records(create(id="long", name="string")).session()
    rows.write([tarn.Put(1, {"name": "a"}), tarn.Put(2, {"name": "b"})])
    copy = create(id="long", name="string")
    with pytest.warns(UserWarning, match=copy):
        rows.erase([3])
    number = rows.erase([1], only=True)
    rows.put(1, {"name": "again"})
    assert rows.get_many([1, 2]).values == [None, {"name": "b"}]
    assert rows.erasure(number) == {"erasure": number, "purged": False, "waiting_for": ["a trim of the stream"]}
    with pytest.raises(tarn.TarnError, match="place-by"):
        rows.erase(prefixes=[2])


def test_every_type_comes_back_in_arrow(client: tarn.Client, create: Create) -> None:
    point = {"type": "record", "name": "Point", "fields": [{"name": "x", "type": ["null", "int"]}]}
    cases: dict[str, tuple[Any, Any]] = {
        "flag": ("boolean", True),
        "small": ("int", -3),
        "large": (["long", "null"], 2**63 - 1),
        "single": ("float", 0.5),
        "double": ("double", 0.1),
        "text": (["null", "string"], "é"),
        "blob": ("bytes", b"\xff\x00"),
        "fixed": ({"type": "fixed", "name": "Two", "size": 2}, b"ab"),
        "symbol": ({"type": "enum", "name": "Tier", "symbols": ["a", "b"]}, "b"),
        "price": (logical("bytes", "decimal", precision=9, scale=2), Decimal("-1.50")),
        "huge": (logical("bytes", "decimal", precision=50, scale=0), Decimal(10**45)),
        "uuid": (logical("fixed", "uuid", name="Id", size=16), str(UUID(int=7))),
        "day": (logical("int", "date"), date(2026, 1, 2)),
        "clock": (logical("int", "time-millis"), time(1, 2, 3)),
        "at": (logical("long", "timestamp-micros"), datetime(2026, 1, 2, 3, tzinfo=timezone.utc)),
        "local": (logical("long", "local-timestamp-millis"), datetime(2026, 1, 2, 3)),
        "wait": (logical("long", "duration-micros"), timedelta(seconds=90)),
        "holes": ({"type": "array", "items": ["null", "float"]}, [1.0, None] * 9),
        "points": ({"type": "array", "items": point}, [{"x": 1}, {"x": None}]),
        "counts": ({"type": "map", "values": FLOATS}, {"k": [1.0]}),
        "either": (["null", "long", "string"], "five"),
        "nothing": ("null", None),
    }
    rows = client.records(create(id="long", **{name: kind for name, (kind, _) in cases.items()})).session()
    row = {name: value for name, (_, value) in cases.items()}
    rows.put(1, row)

    table = rows.get_table([1, 2] * 9)
    table.validate(full=True)
    present = {**row, "counts": [("k", [1.0])], "tarn.found": True}
    assert table.to_pylist() == [present, {**dict.fromkeys(row), "tarn.found": False}] * 9
    assert {len(array) for array in rows.get_arrays([1, 2]).arrays.values()} == {2}
    assert rows.get_table([]).num_rows == 0


def test_vectors_come_back_as_a_matrix(client: tarn.Client, create: Create) -> None:
    rows = client.records(create(id="long", vector=FLOATS, count=["null", "long"], ragged=FLOATS)).session()
    vectors = np.random.default_rng(1).random((500, 128), np.float32)
    counts = [None if i == 7 else 2**60 + i for i in range(500)]
    rows.write(tarn.Put(i, {"vector": vectors[i], "count": counts[i], "ragged": [0.5] * (i % 3)}) for i in range(500))

    whole = rows.get_arrays(np.arange(500), ["vector"])
    assert whole.arrays["vector"].dtype == np.float32
    assert np.array_equal(whole.arrays["vector"], vectors)
    assert whole.found.all() and whole.version == 0 and whole.lag_ms >= 0

    some = rows.get_arrays([2, 999, 1], ["count", "vector", "ragged"])
    assert some.found.tolist() == [True, False, True]
    assert np.array_equal(some.arrays["vector"], [vectors[2], [np.nan] * 128, vectors[1]], equal_nan=True)
    assert some.arrays["count"].tolist() == [2**60 + 2, 0, 2**60 + 1]
    assert some.arrays["ragged"].tolist() == [[0.5, 0.5], None, [0.5]]
    assert rows.get_arrays([7, 8], ["count"]).arrays["count"].tolist() == [None, 2**60 + 8]


def test_one_call_reads_several_datasets_in_their_sessions(client: tarn.Client, create: Create, gateway: str) -> None:
    names = create(id="long", n="int"), create()
    numbers, blobs = client.records(names[0]).session(), client.raw(names[1]).session()
    numbers.put(1, {"n": 5})
    blobs.put(b"\xff", b"\x00")

    async def read() -> list[tarn.Arrays]:
        async with tarn.AsyncClient(gateway) as other:
            sessions = other.records(names[0]).session(numbers.token), other.raw(names[1]).session(blobs.token)
            return await other.get_arrays([(sessions[0], [1], ["n"]), (sessions[1], [b"\xff", "x"], None)])

    first, second = asyncio.run(read())
    assert first.arrays["n"].tolist() == [5]
    assert second.arrays["value"].tolist() == [b"\x00", None]
    with pytest.raises(tarn.TarnError, match="NOT_FOUND"):
        client.get_tables([(numbers, [1], None), (client.records("missing"), [1], None)])


def test_counters_and_lists_merge_and_a_repeat_counts_once(client: tarn.Client, create: Create) -> None:
    recent = ["null", {"type": "array", "items": "long"}]
    rows = client.records(create(id="long", views=["null", "long"], recent=recent)).session()
    rows.add(1, {"views": 2}, id="a", at=datetime.now(timezone.utc))
    rows.add(1, {"views": 2}, id="a")
    rows.write([tarn.Add(1, {"views": -5}), tarn.Append(1, {"recent": [1, 2]}, 3)])
    rows.append(1, {"recent": np.array([3, 4])}, keep_last=3)
    assert rows.get(1).value == {"views": -3, "recent": [2, 3, 4]}
    with pytest.raises(tarn.TarnError, match="offset"):
        rows.add(1, {"views": 1}, at=datetime(2026, 1, 1))


def test_a_late_write_loses_to_a_newer_row_or_delete(client: tarn.Client, create: Create) -> None:
    rows = client.records(create("--order-by=at", id="long", at=logical("long", "timestamp-millis"))).session()
    days = [datetime(2026, 1, day, tzinfo=timezone.utc) for day in (1, 2, 3)]
    rows.write([tarn.Put(1, {"at": days[1]}), tarn.Put(1, {"at": days[0]}), tarn.Put(2, {"at": days[0]})])
    rows.delete(2, at=days[2])
    rows.put(2, {"at": days[1]})
    assert rows.get_many([1, 2]).values == [{"at": "2026-01-02T00:00:00Z"}, None]


def test_a_dataset_is_defined_once_and_dropped(client: tarn.Client) -> None:
    rows = client.records("python-defined")
    schema = {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "long"}, {"name": "n", "type": "int"}]}
    rows.define(["id"], schema, partitions=1)
    session = rows.session()
    session.put(1, {"n": 1})
    rows.define(["id"], schema)
    assert session.get(1).value == {"n": 1}
    with pytest.raises(tarn.TarnError, match="CONFLICT"):
        rows.define(["n"], schema)
    rows.drop()
    with pytest.raises(tarn.TarnError, match="NOT_FOUND"):
        rows.drop()


def test_late_copies_of_definitions_and_deletions_change_nothing(gateway: str, monkeypatch: pytest.MonkeyPatch) -> None:
    """As from a proxy that holds a request back, and passes no closing on."""
    held: list[tuple[Address, Message]] = []
    send = Connections.send

    def hold(connections: Connections, address: Address, message: Message, flight: Flight) -> Response:
        if message.method == "GET":
            return send(connections, address, message, flight)
        held.append((address, message))
        raise NoAnswerError(TimeoutError(), maybe_sent=True)

    def in_vain(call: Callable[[], None]) -> None:
        with monkeypatch.context() as patch, pytest.raises(tarn.TarnError):
            patch.setattr(Connections, "send", hold)
            call()

    def define(*columns: str, partitions: int = 1) -> None:
        fields = [{"name": name, "type": "long", "default": 0} for name in ("id", *columns)]
        rows.define(["id"], {"type": "record", "name": "Row", "fields": fields}, partitions=partitions)

    def late() -> list[int]:
        with closing(Connections(None, 40)) as connections:
            return [connections.send(*request, Flight(lambda: None)).status for request in held]

    with tarn.Client(gateway) as client:
        rows = client.records("python-late")
        in_vain(lambda: define("a"))
        define("a", "b")
        in_vain(rows.drop)
        in_vain(lambda: define("a"))
        define("a", "b")
        assert late() == [412] * 3
        with pytest.raises(tarn.TarnError, match="has 1 partitions, not 2"):
            define("a", "b", partitions=2)
        rows.drop()
        assert late() == [412, 404, 412]


def test_the_best_keys_come_with_their_fields(client: tarn.Client, create: Create) -> None:
    rows = client.records(create(id="long", v="bytes", title="string")).session()
    rows.write(tarn.Put(key, {"v": np.array([key, -1], np.int8).tobytes(), "title": f"t{key}"}) for key in range(4))
    best = rows.top(2, [0, 3, 9, 2], "v", [2, 1], fields=["title"]).top
    assert best == [tarn.Ranked(3, 5, {"title": "t3"}), tarn.Ranked(2, 3, {"title": "t2"})]
    assert rows.top(2, [9], "v", [2, 1], fields=["title"]).top == []


def test_settings_change_by_the_revision(client: tarn.Client, create: Create) -> None:
    name = create(id="long", n="long")
    rows = client.records(name)
    rows.configure(keep=3, retire_after=timedelta(days=1))
    for n in range(4):
        run("push", name, "-", rows=json.dumps({"id": 1, "n": n}))
    assert len(rows.versions()["versions"]) == 3
    with pytest.raises(tarn.TarnError, match="has other settings"):
        rows.define(["id"], ttl=timedelta(days=60))


def run(*arguments: str, rows: str = "") -> Any:
    command = [os.environ["TARN_COMMAND"], "--json", *arguments]
    return json.loads(subprocess.run(command, input=rows, text=True, stdout=subprocess.PIPE, check=True).stdout)


def test_a_held_push_is_read_by_its_id_and_a_canary_in_its_region(client: tarn.Client, create: Create) -> None:
    name = create(id="long", v={"type": "array", "items": "float"})

    rows = client.records(name)
    run("push", name, "-", rows='{"id": 1, "v": [1]}')
    held = rows.held(run("push", name, "-", "--hold", rows='{"id": 1, "v": [2]}')["push"])
    assert held.get(1).value == {"v": [2]}
    assert held.score([1, 2], "v", [3]).values == [6, None]
    assert [one.arrays["v"].tolist() for one in client.get_arrays([(rows, [1], None), (held, [1], None)])] == [
        [[1]],
        [[2]],
    ]
    assert [one.values for one in client.get_many([(held, [1], ["v"]), (rows, [1], None)])] == [
        [{"v": [2]}],
        [{"v": [1]}],
    ]
    with pytest.raises(tarn.TarnError, match="no session"):
        held.session().get(1)
    with pytest.raises(tarn.TarnError, match="16 hexadecimal"):
        rows.held("latest").get(1)

    version = run("activate", name, "--canary", "west")["version"]
    with tarn.Client(os.environ["TARN_WEST_GATEWAY"]) as west:
        traveller = west.records(name).session()
        assert traveller.get(1).version == version
    assert rows.get(1).value == {"v": [1]}
    assert rows.session(traveller.token).get(1).value == {"v": [2]}

    assert name in [dataset["name"] for dataset in client.datasets()]
    listed = rows.versions()
    assert rows.abort(if_version=listed["version"]) == listed["pushes"][0]["push"]
    second = rows.activate(run("push", name, "-", "--hold", rows='{"id": 1, "v": [3]}')["push"])
    assert rows.rollback(if_version=second) == second + 1
    doubled = 2 * next(dataset["partitions"] for dataset in client.datasets() if dataset["name"] == name)
    assert rows.grow(doubled) == doubled
    with pytest.raises(tarn.TarnError, match="is at version"):
        rows.rollback(if_version=second)
    assert rows.get(1).value == {"v": [1]}


def test_a_group_changes_its_model_in_one_step(client: tarn.Client) -> None:
    names = ["python-left", "python-right"]
    for name in names:
        run("dataset", "create", name, "--key=id", "--partitions=1")
    first = run("group", "create", "python-towers", *names)["version"]
    for name in names:
        run("push", name, "-", "--hold", "--label=m1", rows='{"id": 1, "v": 1}')
    left, right = (client.records(name).session() for name in names)

    assert client.activate_group("python-towers", if_version=first, label="m1") == first + 1
    left.write([tarn.Put(1, {"v": 2}, label="m1"), tarn.Put(1, {"v": 3}, label="m2")])
    batches = client.get_many([(left, [1], None), (right, [1], None)])
    assert [(batch.values, batch.label) for batch in batches] == [([{"v": 2}], "m1"), ([{"v": 1}], "m1")]
    with pytest.raises(tarn.TarnError, match="no earlier push"):
        client.rollback_group("python-towers", if_version=first + 1)
    assert client.rollback_group("python-towers", if_version=first + 1, to=first) == first + 2


def test_a_read_names_its_version_and_is_traced(client: tarn.Client, create: Create) -> None:
    rows = client.records(create(id="long", vector=FLOATS)).session()
    rows.put(1, {"vector": [1.0]})
    version = rows.get(1).version
    value = rows.get(1, version=version, trace=True, timeout=30)
    (arrays,) = client.get_arrays([(rows, [1], None)], version=version, trace=True)
    for trace in value.trace, arrays.trace:
        assert "ANSWERED" in [call["outcome"] for call in trace or ()]
    with pytest.raises(tarn.TarnError, match=r"NOT_FOUND.*label 'm1'"):
        rows.get(1, label="m1")
    with pytest.raises(tarn.TarnError, match="in the row of key 1") as refusal:
        rows.score([1], "vector", [1.0, 2.0], trace=True)
    assert refusal.value.trace
    with pytest.raises(TypeError, match="verson"):
        rows.get(1, verson=1)  # type: ignore[call-arg]


def test_any_read_takes_a_prefix(client: tarn.Client) -> None:
    rows = client.records(f"python-{uuid4().hex}").session()
    fields = {"member": "long", "item": "string", "n": "long", "vector": FLOATS}
    schema = {"type": "record", "name": "Row", "fields": [{"name": n, "type": t} for n, t in fields.items()]}
    rows.define(["member", "item"], schema, place_by=["member"], partitions=1)
    rows.write(tarn.Put((n // 3, f"i,{n}"), {"n": n, "vector": [-n]}) for n in range(6))

    best = rows.list(1, order_by="-n", limit=2, fields=["n"])
    assert (best.keys, best.values) == ([(1, "i,5"), (1, "i,4")], [{"n": 5}, {"n": 4}])
    assert rows.top(1, tarn.Prefix(1), "vector", [1], fields=["n"]).top == [tarn.Ranked((1, "i,3"), -3, {"n": 3})]
    assert rows.score(tarn.Prefix(0), "vector", [1]).values == [0, -1, -2]
    arrays = rows.get_arrays(tarn.Prefix(0), ["n"])
    assert (arrays.keys, list(arrays.arrays["n"])) == ([(0, "i,0"), (0, "i,1"), (0, "i,2")], [0, 1, 2])
    none, one = client.get_many([(rows, tarn.Prefix(7), None), (rows.session(rows.token), best.keys[:1], ["n"])])
    assert (none.keys, none.values, one.values) == ([], [], [{"n": 5}])


def test_changes_go_on_from_a_token(client: tarn.Client) -> None:
    rows = client.records(f"python-{uuid4().hex}")
    fields = [{"name": name, "type": "long"} for name in ("member", "item", "n")]
    rows.define(["member", "item"], {"type": "record", "name": "Row", "fields": fields}, partitions=1)
    changes = rows.changes(part=(0, 1))
    assert (changes.reset, changes.rows) == (True, [])

    rows.put((1, 2), {"n": 3})
    put = rows.changes(changes.next, wait=30)
    assert (put.reset, [(row.key, row.value) for row in put.rows]) == (False, [((1, 2), {"n": 3})])
    rows.erase([(1, 2)])
    assert set(rows.changes(put.next, wait=30).rows) == {tarn.ChangedRow(put.rows[0].id, None, None)}
    with pytest.raises(ValueError, match="wait"):
        rows.changes(wait=31)
