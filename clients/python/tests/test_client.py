"""What the client sends and when it sends again, against a mock. The Java build runs it against a real cluster."""

import asyncio
import inspect
import json
import time
from datetime import datetime, timedelta, timezone
from decimal import Context, Decimal, localcontext
from typing import Any

import httpx
import numpy as np
import pandas as pd
import pytest

import tarn

URLS = ["http://east.invalid", "http://west.invalid"]


class Gateway:
    """Gives its outcomes in turn, and keeps the requests."""

    def __init__(self, *outcomes: httpx.Response | Exception) -> None:
        self.outcomes = list(outcomes)
        self.hosts: list[str] = []
        self.bodies: list[Any] = []
        self.conditions: list[str | None] = []

    def __call__(self, request: httpx.Request) -> httpx.Response:
        self.hosts.append(request.url.host.removesuffix(".invalid"))
        self.bodies.append(json.loads(request.content or "null"))
        self.conditions.append(request.headers.get("if-match"))
        outcome = self.outcomes.pop(0)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def client(self) -> tarn.Client:
        return tarn.Client(URLS, http=httpx.Client(transport=httpx.MockTransport(self)))


def ok(session: str = "s", **members: Any) -> httpx.Response:
    return httpx.Response(200, json={"version": 2, "lag_ms": 40, "session": session, **members})


def error(status: int, code: str) -> httpx.Response:
    return httpx.Response(status, json={"error": {"code": code, "message": "why"}})


def test_get_many_keeps_order_version_and_lag() -> None:
    gateway = Gateway(ok(values=[{"n": 1}, None]))
    batch = gateway.client().records("d").get_many([2**63 - 1, ("a", 1)], fields=["n"])
    assert batch == tarn.Batch([{"n": 1}, None], 2, 40)
    assert gateway.bodies == [{"keys": [2**63 - 1, ["a", 1]], "fields": ["n"]}]


def test_a_definition_names_the_revision_and_reads_it_again_if_it_was_outdated() -> None:
    absent = httpx.Response(404, json={"revision": "none-5", "error": {"code": "NOT_FOUND", "message": "why"}})
    gateway = Gateway(absent, error(412, "REVISION_OUTDATED"), ok(revision="r2"), ok(dataset="d"))
    gateway.client().raw("d").define(None)
    assert gateway.conditions == [None, '"none-5"', None, '"r2"']


def test_a_gateway_of_the_last_release_is_asked_without_a_revision() -> None:
    gateway = Gateway(error(405, "INVALID"), ok(deleted="d"))
    gateway.client().raw("d").drop()
    assert gateway.conditions == [None, None]


def test_values_that_json_lacks_are_sent_exactly() -> None:
    gateway = Gateway(ok())
    at = datetime(2024, 1, 2, 3, 4, 5, 6, timezone.utc)
    gateway.client().records("d").put(1, {"price": Decimal("0.10"), "at": at, "blob": b"\xff"})
    value = {"price": "0.10", "at": "2024-01-02T03:04:05.000006+00:00", "blob": {"$bytes": "/w=="}}
    assert gateway.bodies == [{"writes": [{"key": 1, "value": value}]}]


def test_a_decimal_has_no_exponent_that_would_pass_for_rounding() -> None:
    gateway = Gateway(ok())
    gateway.client().records("d").put(1, {"n": Decimal(10**20).normalize()})
    assert gateway.bodies[0]["writes"][0]["value"] == {"n": "1" + "0" * 20}


def test_raw_datasets_carry_any_bytes() -> None:
    gateway = Gateway(ok(values=["/w==", ""]))
    assert gateway.client().raw("d").get_many([b"\x00", "k"]).values == [b"\xff", b""]
    assert gateway.bodies == [{"keys": [{"base64": "AA=="}, "k"]}]


def test_top_returns_the_callers_keys() -> None:
    gateway = Gateway(ok(top=[{"key": ["b", 2], "index": 1, "score": 0.5}]))
    assert gateway.client().records("d").top(1, [("a", 1), ("b", 2)], "v", [1.0]).top == [tarn.Ranked(("b", 2), 0.5)]


def test_a_session_survives_a_failure_and_a_change_of_gateway() -> None:
    ahead = error(503, "SESSION_AHEAD")
    gateway = Gateway(ok("one"), ahead, ahead, httpx.ReadTimeout(""), ok("two", values=[None]), ok("three"))
    session = gateway.client().records("d").session()
    session.delete(1)
    with pytest.raises(tarn.TarnError, match="SESSION_AHEAD"):
        session.get(1)
    session.get(1)
    session.delete(1)
    assert [body.get("session") for body in gateway.bodies] == ["", "one", "one", "one", "one", "two"]
    assert gateway.hosts == ["east", "east", "west", "east", "west", "west"]
    assert session.token == "three"


@pytest.mark.parametrize(
    "outcome", [httpx.ReadTimeout(""), error(504, "OUTCOME_UNKNOWN"), httpx.Response(502, text="<html>")]
)
def test_a_write_that_may_be_saved_is_never_sent_again(outcome: httpx.Response | Exception) -> None:
    gateway = Gateway(outcome)
    with pytest.raises(tarn.OutcomeUnknownError):
        gateway.client().records("d").delete(1)
    assert gateway.hosts == ["east"]


@pytest.mark.parametrize("outcome", [httpx.ConnectError(""), error(429, "OVERLOADED")])
def test_a_write_that_was_not_taken_moves_on(outcome: httpx.Response | Exception) -> None:
    gateway = Gateway(outcome, ok())
    gateway.client().records("d").delete(1)
    assert gateway.hosts == ["east", "west"]


def test_a_refusal_is_final() -> None:
    with pytest.raises(tarn.TarnError, match="INVALID: why") as raised:
        Gateway(error(400, "INVALID")).client().records("d").set(1, {"n": "x"})
    assert not isinstance(raised.value, tarn.OutcomeUnknownError)


def test_one_string_is_not_taken_for_many_keys() -> None:
    with pytest.raises(TypeError):
        Gateway().client().records("d").get_many("17")


def test_concurrent_calls_in_a_session_each_carry_the_last_token() -> None:
    gateway = Gateway(*(ok(str(n), values=[None]) for n in range(3)))

    async def slowly(request: httpx.Request) -> httpx.Response:
        await asyncio.sleep(0)
        return gateway(request)

    async def read() -> None:
        async with tarn.AsyncClient(URLS, http=httpx.AsyncClient(transport=httpx.MockTransport(slowly))) as client:
            session = client.records("d").session("start")
            await asyncio.gather(*(session.get(n) for n in range(3)))

    asyncio.run(read())
    assert [body["session"] for body in gateway.bodies] == ["start", "0", "1"]


def test_sync_and_async_take_the_same_arguments() -> None:
    def methods(dataset: type) -> dict[str, Any]:
        found = inspect.getmembers(dataset, inspect.isfunction)
        return {name: inspect.signature(method).parameters for name, method in found if name[0] != "_"}

    assert methods(tarn.Dataset) == methods(tarn.AsyncDataset)


def test_a_busy_gateway_is_asked_first_again_at_once() -> None:
    gateway = Gateway(error(429, "OVERLOADED"), ok(values=[None]), ok(values=[None]))
    dataset = gateway.client().records("d")
    dataset.get(1)
    dataset.get(1)
    assert gateway.hosts == ["east", "west", "east"]


def test_a_gateway_that_failed_rests_and_is_then_preferred_again(monkeypatch: pytest.MonkeyPatch) -> None:
    gateway = Gateway(httpx.ConnectError(""), *(ok(values=[None]) for _ in range(4)))
    dataset = gateway.client().records("d")
    for now in (100.0, 101.0, 103.0, 103.0):
        monkeypatch.setattr(time, "monotonic", lambda now=now: now)
        dataset.get(1)
    assert gateway.hosts == ["east", "west", "west", "east", "east"]


@pytest.mark.parametrize(
    ("value", "sent"),
    [
        (pd.NaT, None),
        (pd.NA, None),
        (np.datetime64("NaT", "ns"), None),
        (np.timedelta64("NaT", "ns"), None),
        (np.datetime64("2026-05-06T07:00:00.000000001"), "2026-05-06T07:00:00.000000001"),
        (np.array(["2026-05-06T07:00", "NaT"], "datetime64[ns]"), ["2026-05-06T07:00:00.000000000", None]),
        (pd.Series([pd.Timestamp("2026-05-06", tz="UTC"), pd.NaT]), ["2026-05-06T00:00:00+00:00", None]),
        (pd.Series([1, None], dtype="Int64"), [1, None]),
        (timedelta(seconds=-1.5), "PT-1.500000000S"),
        (pd.Timedelta(-1, "ns"), "PT-0.000000001S"),
        (np.timedelta64(90, "ns"), "PT0.000000090S"),
        ({"$bytes": "u1"}, {"$bytes": {"$bytes": "dTE="}}),
        (np.array([b"u1"]), [{"$bytes": "dTE="}]),
        ({b"k": np.float32(0.5), np.int64(7): np.bool_(True)}, {"k": 0.5, "7": True}),
    ],
)
def test_values_from_numpy_and_pandas_keep_their_meaning(value: object, sent: object) -> None:
    gateway = Gateway(ok())
    gateway.client().records("d").set(1, {"v": value})
    assert gateway.bodies[0]["writes"][0]["set"] == {"v": sent}


@pytest.mark.parametrize("value", [{None: 1}, {True: 1}, {1.5: 1}, {7: 1, "7": 2}, np.timedelta64(1, "M"), object()])
def test_a_value_without_an_exact_form_is_refused(value: object) -> None:
    with pytest.raises(TypeError):
        Gateway().client().records("d").set(1, {"v": value})


def test_a_duration_is_exact_whatever_the_precision_of_decimals() -> None:
    gateway = Gateway(ok())
    with localcontext(Context(prec=6)):
        gateway.client().records("d").set(1, {"v": timedelta(days=30, seconds=4.25)})
    assert gateway.bodies[0]["writes"][0]["set"] == {"v": "PT2592004.250000000S"}


def test_text_is_not_taken_for_the_base64_of_an_opaque_value() -> None:
    with pytest.raises(TypeError):
        Gateway().client().raw("d").put("k", "abcd")  # type: ignore[arg-type]


def test_results_have_their_types() -> None:
    dataset = Gateway(ok(values=["AA=="])).client().raw("d")
    value: bytes | None = dataset.get("k").value
    assert value == b"\x00"


def test_the_handle_of_a_held_push_activates_and_aborts_no_other() -> None:
    gateway = Gateway(ok(), ok(aborted="a"))
    trial = gateway.client().records("d").held("a")
    trial.activate(if_version=1)
    trial.abort(if_version=1)
    assert [body["push"] for body in gateway.bodies] == ["a", "a"]


def test_a_silent_gateway_is_left_whatever_interrupts_the_wait() -> None:
    class Timeout(BaseException):
        """As gevent's."""

    def answer(request: httpx.Request) -> httpx.Response:
        if request.url.host == "east.invalid":
            time.sleep(1.05)
            raise Timeout
        return ok(values=[None])

    rows = tarn.Client(URLS, http=httpx.Client(transport=httpx.MockTransport(answer))).records("d")
    with pytest.raises(Timeout):
        rows.get(1)
    assert rows.get(1).version == 2
