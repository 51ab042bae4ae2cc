"""Keeps a call from ending while its change could still land on top of the caller's next one."""

import asyncio
import json
import time
from collections.abc import Callable
from typing import Any

import anyio


class Flight:
    """One attempt, from when it is sent until a gateway has answered it or its deadline has passed.

    Closing the connection doesn't end it, since a proxy or the network may hold back the request and the close.
    As a context, it waits for its own end. A read has no deadline, and so is never waited for.
    """

    def __init__(self, on_interruption: Callable[[], None]) -> None:
        self.on_interruption = on_interruption
        # By the monotonic clock. The deadline that the request carries has passed by then.
        self.deadline = 0.0
        self._under_way = False

    def depart(self) -> None:
        self._under_way = True

    def end(self) -> None:
        self._under_way = False

    def hear(self, status: int, content: bytes) -> None:
        """A proxy's own 5xx says nothing of what it has passed on."""
        if status < 500 or _is_a_gateways_error(content):
            self.end()

    def left_s(self) -> float:
        return max(0.0, self.deadline - time.monotonic()) if self._under_way else 0.0

    async def wait_for(self, answer: "asyncio.Future[Any]") -> asyncio.CancelledError | None:
        """Waits no longer than the flight lasts. Returns a cancellation that came meanwhile."""
        cancellation = None
        while not answer.done() and (left_s := self.left_s()):
            try:
                # anyio would cancel the task again in every turn of the loop.
                with anyio.CancelScope(shield=True):
                    await asyncio.wait([answer], timeout=left_s)
            except asyncio.CancelledError as error:
                cancellation = error
        return cancellation

    def __enter__(self) -> "Flight":
        return self

    def __exit__(self, *failure: object) -> None:
        while left_s := self.left_s():
            time.sleep(left_s)

    async def __aenter__(self) -> "Flight":
        return self

    async def __aexit__(self, kind: object, *failure: object) -> None:
        # A coroutine that is being closed may not wait.
        if kind is GeneratorExit or not self.left_s():
            return
        if cancellation := await self.wait_for(asyncio.get_running_loop().create_future()):
            raise cancellation


def _is_a_gateways_error(content: bytes) -> bool:
    try:
        error = json.loads(content)["error"]
        return isinstance(error["code"], str) and "message" in error
    except (ValueError, KeyError, TypeError):
        return False
