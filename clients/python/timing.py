"""Times Python callers on Tarn beside the same on Valkey: python timing.py HTTP_URL REDIS_HOST:PORT [WORD...].

The addresses are one gateway's, on a plain cluster. It makes and deletes datasets named timing.*, and starts the
valkey-server on the PATH. It needs redis-py, hiredis and Feast. With words, it runs the cases whose titles have one.
Calls go one at a time, the contenders take turns, and each answer is checked.
"""

import asyncio
import json
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any

import feast
import numpy as np
import pandas as pd
import redis
from feast.types import Float32, Int64

import tarn

ROWS, WIDTH = 20_000, 128
FEAST_ROWS, FEATURES = 1_000, 10
WARM_UP_S, MEASURE_S, TURN_S = 1.5, 1.5, 0.05
COMPILING_S = 20
NAMES = [f"timing.items{n}" for n in range(3)]
FIELDS = {"id": "long", "embedding": {"type": "array", "items": "float"}}
SCHEMA = {"type": "record", "name": "Item", "fields": [{"name": n, "type": t} for n, t in FIELDS.items()]}

random = np.random.default_rng(1)
VECTORS = random.standard_normal((ROWS, WIDTH), np.float32)

Fetch = Callable[[list[int]], Any]


@dataclass
class Case:
    """The first contender is the one that the others are compared with."""

    title: str
    keys: int
    of_rows: int
    expected: Fetch
    contenders: dict[str, Fetch]

    def run(self) -> None:
        self._take_turns(WARM_UP_S)
        times = self._take_turns(MEASURE_S)
        first = statistics.median(next(iter(times.values())))
        print(self.title)
        for name, seconds in times.items():
            p50, p99 = np.percentile(seconds, [50, 99])
            print(f"  {name:<24} p50 {p50 * 1e3:7.3f} ms  p99 {p99 * 1e3:7.3f} ms  {p50 / first:5.2f}x", flush=True)

    def _take_turns(self, seconds_each: float) -> dict[str, list[float]]:
        times: dict[str, list[float]] = {name: [] for name in self.contenders}
        for _ in range(round(seconds_each / TURN_S)):
            for name, fetch in self.contenders.items():
                end = time.perf_counter() + TURN_S
                while time.perf_counter() < end:
                    keys = random.choice(self.of_rows, self.keys, replace=False).tolist()
                    start = time.perf_counter()
                    answer = fetch(keys)
                    times[name].append(time.perf_counter() - start)
                    if not np.array_equal(np.asarray(answer, np.float32), self.expected(keys)):
                        raise AssertionError(f"{name} gave a wrong answer")
        return times


@contextmanager
def valkey_server() -> Iterator[int]:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    command = ["valkey-server", "--bind", "127.0.0.1", "--port", str(port), "--save", ""]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            if not any("Ready to accept" in line for line in server.stdout or ()):
                raise RuntimeError("Valkey did not start")
            yield port
        finally:
            server.terminate()


def load_vectors(client: tarn.Client, valkey: Any, stack: ExitStack) -> None:
    for name in NAMES:
        dataset = client.records(name)
        dataset.define(["id"], SCHEMA)
        stack.callback(dataset.drop)
        valkey.mset({f"{name}:{key}": VECTORS[key].tobytes() for key in range(ROWS)})
        for start in range(0, ROWS, 2_000):
            dataset.write(tarn.Put(key, {"embedding": VECTORS[key]}) for key in range(start, start + 2_000))
    packed = client.raw("timing.packed")
    packed.define(None)
    stack.callback(packed.drop)
    for start in range(0, ROWS, 2_000):
        packed.write(tarn.Put(str(key), VECTORS[key].tobytes()) for key in range(start, start + 2_000))
    time.sleep(2)


def vector_cases(url: str, gateway: Any, valkey: Any, stack: ExitStack) -> Iterator[Case]:
    client = stack.enter_context(tarn.Client(url))
    load_vectors(client, valkey, stack)
    datasets = [client.records(name) for name in NAMES]
    loop = asyncio.new_event_loop()
    async_client = tarn.AsyncClient(url)
    stack.callback(lambda: loop.run_until_complete(async_client.close()))

    def packed(server: Any, names: list[str], keys: list[int]) -> Any:
        values = server.mget([f"{name}:{key}" for name in names for key in keys])
        return np.frombuffer(b"".join(values), np.float32).reshape(-1, WIDTH)

    def arrays(keys: list[int]) -> Any:
        return datasets[0].get_arrays(keys, ["embedding"]).arrays["embedding"]

    def async_arrays(keys: list[int]) -> Any:
        return loop.run_until_complete(async_client.records(NAMES[0]).get_arrays(keys)).arrays["embedding"]

    def redis_records(keys: list[int]) -> Any:
        return [json.loads(row)["embedding"] for row in gateway.mget([f"{NAMES[0]}:{key}" for key in keys])]

    # A gateway's compiler needs tens of thousands of calls.
    end = time.monotonic() + COMPILING_S
    while time.monotonic() < end:
        arrays(random.integers(0, ROWS, 3).tolist())

    for count in (1, 500, 5_000):
        contenders: dict[str, Fetch] = {
            "Valkey, packed": lambda keys: packed(valkey, NAMES[:1], keys),
            "get_arrays": arrays,
            "get_arrays, async": async_arrays,
            "redis-py, packed": lambda keys: packed(gateway, ["timing.packed"], keys),
        }
        if count <= 500:
            contenders["get_many"] = lambda keys: [
                row and row["embedding"] for row in datasets[0].get_many(keys).values
            ]
            contenders["redis-py, records"] = redis_records
        yield Case(f"{count} embeddings", count, ROWS, lambda keys: VECTORS[keys], contenders)

    def three(keys: list[int]) -> Any:
        return [one.arrays["embedding"] for one in client.get_arrays((one, keys, ["embedding"]) for one in datasets)]

    contenders = {"Valkey, packed": lambda keys: packed(valkey, NAMES, keys).reshape(3, -1, WIDTH), "get_arrays": three}
    yield Case("Three datasets, 500 embeddings each", 500, ROWS, lambda keys: [VECTORS[keys]] * 3, contenders)


def feature_store(online: dict[str, Any], stack: ExitStack) -> Any:
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    registry = {"path": f"{folder}/registry.db", "cache_ttl_seconds": 0}
    config = feast.RepoConfig(
        project="timing", registry=registry, online_store=online, entity_key_serialization_version=3
    )
    store = feast.FeatureStore(config=config)
    item = feast.Entity(name="item", value_type=feast.ValueType.INT64)
    source = feast.FileSource(path=f"{folder}/unused.parquet", timestamp_field="time")
    schema = [
        feast.Field(name="item", dtype=Int64),
        *(feast.Field(name=f"f{n}", dtype=Float32) for n in range(FEATURES)),
    ]
    views = [feast.FeatureView(name=f"view{n}", entities=[item], schema=schema, source=source) for n in range(20)]
    store.apply([item, *views])
    stack.callback(store.teardown)
    rows = pd.DataFrame({f"f{n}": VECTORS[:FEAST_ROWS, n] for n in range(FEATURES)})
    for view in views:
        store.write_to_online_store(view.name, rows.assign(item=range(FEAST_ROWS), time=datetime.now(timezone.utc)))
    return store


def feast_cases(url: str, valkey_port: int, stack: ExitStack) -> Iterator[Case]:
    on_valkey = feature_store({"type": "redis", "connection_string": f"127.0.0.1:{valkey_port}"}, stack)
    on_tarn = feature_store({"type": "tarn.feast.TarnOnlineStore", "gateways": [url], "partitions": 2}, stack)
    # Until then this process reads in sessions, to see its own writes.
    time.sleep(10)

    def case(views: int, entities: int) -> Case:
        features = [f"view{view}:f{n}" for view in range(views) for n in range(FEATURES)]

        def fetch(store: Any, keys: list[int]) -> Any:
            response = store.get_online_features(features, {"item": keys}, full_feature_names=True)
            column = list(response.proto.metadata.feature_names.val).index(f"view{views - 1}__f{FEATURES - 1}")
            return [value.float_val for value in response.proto.results[column].values]

        contenders: dict[str, Fetch] = {
            "Valkey": lambda keys: fetch(on_valkey, keys),
            "Tarn": lambda keys: fetch(on_tarn, keys),
        }
        title = f"Feast, {views} views of {entities} entities"
        return Case(title, entities, FEAST_ROWS, lambda keys: VECTORS[keys, FEATURES - 1], contenders)

    yield from (case(views, entities) for views in (1, 20) for entities in (1, 100))


def main(url: str, redis_address: str, *words: str) -> None:
    def wanted(*titles: str) -> bool:
        return not words or any(word in title for word in words for title in titles)

    if not redis.utils.HIREDIS_AVAILABLE:
        sys.exit("Install hiredis: redis-py would be slower without it")
    with ExitStack() as stack:
        port = stack.enter_context(valkey_server())
        gateway, valkey = redis.Redis.from_url(f"redis://{redis_address}"), redis.Redis("127.0.0.1", port)
        groups = [vector_cases(url, gateway, valkey, stack)] if set(words) != {"Feast"} else []
        groups += [feast_cases(url, port, stack)] if wanted("Feast") else []
        for case in (case for group in groups for case in group if wanted(case.title)):
            case.run()


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
