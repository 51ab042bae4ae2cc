"""Which gateway to ask, and when it is safe to ask another."""

import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import httpx

from ._calls import Document, Request
from ._errors import OutcomeUnknownError, TarnError

_NEVER_SENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)
# These say nothing against the gateway's next answer.
_PASSING = ("OVERLOADED", "SESSION_AHEAD")
_SHORTEST_REST_S = 2.0
_LONGEST_REST_S = 60.0


@dataclass
class _Gateway:
    url: str
    rest_s: float = 0.0
    rests_until: float = 0.0

    def rest(self, seconds: float) -> None:
        self.rest_s = seconds
        self.rests_until = time.monotonic() + seconds


@dataclass
class Attempt:
    """One try at one gateway. As a context, it swallows a failure after which the next gateway may be asked."""

    gateway: _Gateway
    request: Request
    failures: list[TarnError]
    started: float = field(default_factory=lambda: time.monotonic())

    def arguments(self) -> dict[str, Any]:
        """Of httpx's `request`."""
        request = self.request
        return {
            "method": request.method(),
            "url": self.gateway.url + request.path(),
            "content": request.content(),
            "headers": request.headers(),
        }

    def read(self, response: httpx.Response) -> list[Document]:
        try:
            if response.is_success:
                replies = self.request.replies(response.content)
                self.gateway.rest(0)
                return replies
            error = response.json()["error"]
            code, message = error["code"], error["message"]
        except (ValueError, KeyError, TypeError):
            code, message = "INTERNAL", f"HTTP {response.status_code} from {self.gateway.url}: {response.text[:200]!r}"
        if response.is_client_error and code != "OVERLOADED":
            self.gateway.rest(0)
            raise TarnError(code, message)
        raise _Failed(code, message, maybe_taken=not response.is_client_error)

    def __enter__(self) -> "Attempt":
        return self

    def __exit__(self, kind: object, failure: BaseException | None, trace: object) -> bool:
        if isinstance(failure, httpx.RequestError):
            maybe_taken = not isinstance(failure, _NEVER_SENT)
            code = "OUTCOME_UNKNOWN" if maybe_taken and self.request.writes else "UNAVAILABLE"
            failure = _Failed(code, f"No answer from {self.gateway.url}: {failure!r}", maybe_taken)
        if not isinstance(failure, _Failed):
            return False
        # A gateway that fails slowly is left alone for longer, so that trying it again costs a tenth of the time.
        rest_s = min(max(10 * (time.monotonic() - self.started), _SHORTEST_REST_S), _LONGEST_REST_S)
        self.gateway.rest(0 if failure.code in _PASSING else rest_s)
        # A write that is sent twice could land after a newer one.
        if self.request.writes and failure.maybe_taken:
            raise OutcomeUnknownError(failure.code, failure.message) from None
        self.failures.append(TarnError(failure.code, failure.message))
        return True


class _Failed(TarnError):
    def __init__(self, code: str, message: str, maybe_taken: bool) -> None:
        super().__init__(code, message)
        self.maybe_taken = maybe_taken


class Gateways:
    """Nearest first, except that one that has failed rests for a while. Then a single call tries it again."""

    def __init__(self, urls: str | Sequence[str]) -> None:
        self._all = [_Gateway(url.rstrip("/")) for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._all or not all(gateway.url.startswith(("http://", "https://")) for gateway in self._all):
            raise ValueError(f"Expected one or more gateway URLs such as http://host:port, not {urls!r}")

    def attempts(self, request: Request) -> Iterator[Attempt]:
        """Raises the first failure once all have failed."""
        now = time.monotonic()
        failures: list[TarnError] = []
        for gateway in sorted(self._all, key=lambda gateway: gateway.rests_until > now):
            gateway.rest(gateway.rest_s)
            yield Attempt(gateway, request, failures)
        raise failures[0]
