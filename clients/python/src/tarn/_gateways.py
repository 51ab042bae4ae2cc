"""Which gateway to ask, and when it is safe to ask another."""

import json
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace

from ._calls import Document, Request
from ._errors import OutcomeUnknownError, TarnError
from ._flight import Flight
from ._http import Address, Message, NoAnswerError, Response
from ._types import Trace

# These say nothing against the gateway's next answer.
_PASSING = ("OVERLOADED", "SESSION_AHEAD", "DEADLINE_PASSED", "ARRIVED_LATE")
# The time that a change has to arrive doubles with each, and then outlasts any deadline.
_MOST_LATE_ARRIVALS = 8
_SILENCE_S = 1.0
_SHORTEST_REST_S = 2.0
_LONGEST_REST_S = 60.0


@dataclass
class _Gateway:
    address: Address
    rest_s: float = 0.0
    rests_until: float = 0.0
    # When the first call began that was cancelled with no answer to anyone since.
    silent_since: float | None = None

    def rest(self, seconds: float) -> None:
        self.rest_s = seconds
        self.rests_until = time.monotonic() + seconds


@dataclass
class Attempt:
    """One try at one gateway. As a context, it swallows a failure after which the next gateway may be asked."""

    gateway: _Gateway
    request: Request
    failures: list[TarnError]
    # Whether a gateway that isn't resting has yet to be asked.
    has_stand_in: bool
    started: float = field(default_factory=lambda: time.monotonic())
    answered: bool = False
    # Whether a read gave up on a silent gateway only to ask another.
    left_early: bool = False

    def message(self) -> Message:
        return self.request.message(self.has_stand_in)

    def flight(self) -> Flight:
        return Flight(on_interruption=self._count_silence)

    def read(self, response: Response) -> list[Document]:
        self.answered = True
        self.gateway.silent_since = None
        trace = None
        try:
            if replies := self.request.replies(response):
                self.gateway.rest(0)
                return replies
            document = json.loads(response.content)
            code, message, trace = document["error"]["code"], document["error"]["message"], document.get("trace")
        except (ValueError, KeyError, TypeError):
            code, message = (
                "INTERNAL",
                f"HTTP {response.status} from {self.gateway.address.url}: {response.content[:200]!r}",
            )
        refused = response.status // 100 == 4
        if refused and code not in _PASSING:
            self.gateway.rest(0)
            raise TarnError(code, message, trace)
        raise _Failed(code, message, not refused, trace)

    def __enter__(self) -> "Attempt":
        return self

    def __exit__(self, kind: object, failure: BaseException | None, trace: object) -> bool:
        # Whatever else ends the wait is a cancellation: by asyncio, by gevent, or by a signal's handler.
        if failure and not self.answered and not isinstance(failure, NoAnswerError | ValueError | TypeError):
            self._count_silence()
        if isinstance(failure, NoAnswerError):
            cut_short = failure.failed_a_probe or (failure.timed_out and bool(self.request.left_s()))
            self.left_early = self.has_stand_in and cut_short
            code = "OUTCOME_UNKNOWN" if failure.maybe_sent and self.request.writes else "UNAVAILABLE"
            failure = _Failed(code, f"No answer from {self.gateway.address.url}: {failure}", failure.maybe_sent)
        if not isinstance(failure, _Failed):
            return False
        self.gateway.rest(0 if failure.code in _PASSING else self._rest_s())
        # A write that is sent twice could land after a newer one.
        if self.request.writes and failure.maybe_taken:
            raise OutcomeUnknownError(failure.code, failure.message) from None
        self.failures.append(TarnError(failure.code, failure.message, failure.trace))
        return True

    def _count_silence(self) -> None:
        """Callers whose deadlines are shorter than the client's timeout would never see a frozen gateway fail."""
        gateway = self.gateway
        if gateway.silent_since is None:
            gateway.silent_since = max(self.started, gateway.address.answered)
        if time.monotonic() - gateway.silent_since >= _SILENCE_S:
            gateway.rest(self._rest_s())

    def _rest_s(self) -> float:
        """A gateway that fails slowly is left alone for longer, so that trying it again costs a tenth of the time."""
        return min(max(10 * (time.monotonic() - self.started), _SHORTEST_REST_S), _LONGEST_REST_S)


class _Failed(TarnError):
    def __init__(self, code: str, message: str, maybe_taken: bool, trace: Trace | None = None) -> None:
        super().__init__(code, message, trace)
        self.maybe_taken = maybe_taken


class Gateways:
    """Nearest first, except that one that has failed rests for a while. Then a single call tries it again."""

    def __init__(self, urls: str | Sequence[str]) -> None:
        self._all = [_Gateway(Address(url)) for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._all:
            raise ValueError(f"Expected one or more gateway URLs such as http://host:port, not {urls!r}")

    def attempts(self, request: Request) -> Iterator[Attempt]:
        """Raises the first failure once all have failed."""
        now = time.monotonic()
        failures: list[TarnError] = []
        line = sorted(self._all, key=lambda gateway: gateway.rests_until > now)
        left: list[_Gateway] = []
        for place, gateway in enumerate(line, 1):
            if failures and request.left_s() == 0:
                break
            gateway.rest(gateway.rest_s)
            has_stand_in = any(later.rests_until <= now for later in line[place:])
            attempt = Attempt(gateway, request, failures, has_stand_in)
            yield from _attempts_at(attempt)
            if attempt.left_early:
                left.append(gateway)
        # No other did better, so the nearest of those gets the rest of the time, as if it had never been left.
        if left and request.left_s() != 0:
            yield Attempt(left[0], request, failures, has_stand_in=False)
        raise failures[0]


def _attempts_at(attempt: Attempt) -> Iterator[Attempt]:
    """Asks the same gateway again while it refuses a change only for its timing."""
    address, failures = attempt.gateway.address, attempt.failures
    knows_the_time, late_arrivals = False, 0
    while True:
        yield attempt
        if failures[-1].code == "DEADLINE_PASSED" and not knows_the_time:
            # The caller still waits, so the deadline was by a wrong clock. The refusal has told the right time.
            knows_the_time = address.has_refused_a_deadline = True
        elif failures[-1].code == "ARRIVED_LATE" and late_arrivals < _MOST_LATE_ARRIVALS:
            late_arrivals += 1
            address.allow_for_lateness(time.monotonic() - attempt.started, late_arrivals)
        else:
            return
        failures.pop()
        attempt = replace(attempt, started=time.monotonic(), answered=False)
