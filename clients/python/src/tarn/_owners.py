"""Decides whose a connection or a lock is. Each belongs to one process, and an async one to one event loop too.

Two processes that share a socket get each other's answers, and a lock that was held at a fork is never released.
"""

import asyncio
import os
from collections.abc import Callable
from typing import Generic, NamedTuple, TypeVar

T = TypeVar("T")

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


class Owner(NamedTuple):
    # The id alone could be an ancestor's again. The count alone misses servers that fork in C.
    process: tuple[int, int]
    loop: asyncio.AbstractEventLoop | None

    def is_in_this_process(self) -> bool:
        return self.process == this_process().process

    def has_ended(self) -> bool:
        return not self.is_in_this_process() or (self.loop is not None and self.loop.is_closed())


def this_process() -> Owner:
    return Owner((os.getpid(), _forks), None)


def this_loop() -> Owner:
    return Owner((os.getpid(), _forks), asyncio.get_running_loop())


class Owned(Generic[T]):
    """A value for each owner, made on its first use. It takes no lock, since none may cross a fork."""

    def __init__(self, owner: Callable[[], Owner], make: Callable[[], T]) -> None:
        self._owner = owner
        self._make = make
        self._values: dict[Owner, T] = {}

    def get(self) -> T:
        owner = self._owner()
        if owner not in self._values:
            for other in self._values.copy():
                if other.has_ended():
                    # It is not closed, as that would reach into the parent's event loop or TLS session.
                    self._values.pop(other, None)
            self._values.setdefault(owner, self._make())
        return self._values[owner]

    def in_this_process(self) -> dict[Owner, T]:
        return {owner: value for owner, value in self._values.copy().items() if not owner.has_ended()}
