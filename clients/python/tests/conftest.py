"""The Java build sets TARN_GATEWAY, TARN_WEST_GATEWAY and TARN_COMMAND for the tests that need a real cluster."""

import json
import os
import subprocess
import uuid
from collections.abc import Callable, Iterator
from typing import Any

import pytest

import tarn


@pytest.fixture
def gateway() -> str:
    return os.environ.get("TARN_GATEWAY") or pytest.skip("There is no cluster")


@pytest.fixture
def client(gateway: str) -> Iterator[tarn.Client]:
    with tarn.Client(gateway) as connected:
        yield connected


@pytest.fixture
def create(gateway: str) -> Callable[..., str]:
    """Creates a dataset whose key is `id`, with these Avro types by field. With none, it holds bytes."""

    def run(*options: str, **types: Any) -> str:
        name = f"python-{uuid.uuid4().hex}"
        schema = {"type": "record", "name": "Row", "fields": [{"name": n, "type": t} for n, t in types.items()]}
        kind = ["--key=id", "--schema", json.dumps(schema)] if types else ["--bytes"]
        command = [os.environ["TARN_COMMAND"], "dataset", "create", name, "--partitions=2", *kind, *options]
        subprocess.run(command, check=True)
        return name

    return run
