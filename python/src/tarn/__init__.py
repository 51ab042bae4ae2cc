"""A client for Tarn's HTTP gateways."""

from ._async import AsyncClient, AsyncDataset, AsyncSession
from ._credentials import Credentials
from ._errors import OutcomeUnknownError, TarnError
from ._sync import Client, Dataset, Session
from ._types import Batch, Delete, Key, Metric, Put, Ranked, Ranking, Record, Set, Value, Write

__all__ = [
    "AsyncClient",
    "AsyncDataset",
    "AsyncSession",
    "Batch",
    "Client",
    "Credentials",
    "Dataset",
    "Delete",
    "Key",
    "Metric",
    "OutcomeUnknownError",
    "Put",
    "Ranked",
    "Ranking",
    "Record",
    "Session",
    "Set",
    "TarnError",
    "Value",
    "Write",
]
