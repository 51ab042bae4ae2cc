"""A client for Tarn's HTTP gateways."""

from ._clients import AsyncClient, Client
from ._credentials import Credentials
from ._datasets import AsyncDataset, AsyncSession, Dataset, Session
from ._errors import OutcomeUnknownError, TarnError
from ._types import (
    Add,
    Append,
    Arrays,
    Batch,
    ChangedRow,
    Changes,
    Delete,
    Key,
    Metric,
    Prefix,
    Put,
    Ranked,
    Ranking,
    ReadOptions,
    Record,
    Set,
    Value,
    Write,
)

__all__ = [
    "Add",
    "Append",
    "Arrays",
    "AsyncClient",
    "AsyncDataset",
    "AsyncSession",
    "Batch",
    "ChangedRow",
    "Changes",
    "Client",
    "Credentials",
    "Dataset",
    "Delete",
    "Key",
    "Metric",
    "OutcomeUnknownError",
    "Prefix",
    "Put",
    "Ranked",
    "Ranking",
    "ReadOptions",
    "Record",
    "Session",
    "Set",
    "TarnError",
    "Value",
    "Write",
]
