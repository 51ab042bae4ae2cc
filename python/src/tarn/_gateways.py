"""Which gateway to ask, and when it is safe to ask another."""

from collections.abc import Sequence

import httpx

from ._calls import Document
from ._errors import OutcomeUnknownError, TarnError

HEADERS = {"content-type": "application/json"}
DEFAULT_TIMEOUT = httpx.Timeout(40.0, connect=2.0)

_NEVER_SENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)


class Gateways:
    def __init__(self, urls: str | Sequence[str]) -> None:
        self._urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls or not all(url.startswith(("http://", "https://")) for url in self._urls):
            raise ValueError(f"Expected one or more gateway URLs such as http://host:port, not {urls!r}")
        self._last_good = self._urls[0]

    def in_order(self) -> list[str]:
        """The one that last answered comes first, so that a dead one costs a timeout only once."""
        return sorted(self._urls, key=lambda url: url != self._last_good)

    def judge(self, url: str, outcome: httpx.Response | httpx.RequestError, writes: bool) -> Document | TarnError:
        """Returns the reply, or a failure after which the next gateway may be asked. Raises any other failure."""
        if isinstance(outcome, httpx.RequestError):
            message = f"No answer from {url}: {outcome!r}"
            if writes and not isinstance(outcome, _NEVER_SENT):
                raise OutcomeUnknownError("OUTCOME_UNKNOWN", message) from outcome
            return TarnError("UNAVAILABLE", message)
        try:
            reply: Document = outcome.json()
            if outcome.is_success and "session" in reply:
                self._last_good = url
                return reply
            code, message = reply["error"]["code"], reply["error"]["message"]
        except (ValueError, KeyError, TypeError):
            code, message = "INTERNAL", f"HTTP {outcome.status_code} from {url}: {outcome.text[:200]!r}"
        if outcome.is_client_error and code != "OVERLOADED":
            raise TarnError(code, message)
        # A write that is sent twice could land after a newer one.
        if writes and not outcome.is_client_error:
            raise OutcomeUnknownError(code, message)
        return TarnError(code, message)
