"""How a client proves who it is to a secure cluster's gateways, and checks them."""

import os
import ssl
import time
from pathlib import Path
from typing import Any

import httpx

# Longer than httpx keeps an idle connection.
_RECONNECT_S = 6.0


def _trusting(authorities: str) -> ssl.SSLContext:
    tls = ssl.create_default_context(cadata=authorities)
    # A cluster's authority may be an intermediate, whose root isn't in the file.
    tls.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    return tls


class Credentials:
    """A user's password file and the cluster's ca.pem. Both are read for each request, so they can be rotated."""

    def __init__(self, password_file: str | os.PathLike[str], ca_file: str | os.PathLike[str]) -> None:
        self._password_file = Path(password_file)
        self._ca_file = Path(ca_file)
        self._trusted = self._ca_file.read_text()
        self.tls = _trusting(self._trusted)
        self._reconnect_until = 0.0

    def httpx_options(self) -> dict[str, Any]:
        """For building an httpx client of your own."""
        tls = _CurrentTls(ssl.PROTOCOL_TLS_CLIENT)
        tls.credentials = self
        return {"verify": tls, "auth": self._sign}

    def authorization(self, url: str) -> str:
        """The header's value for a request to this gateway."""
        if not url.startswith("https://"):
            raise ValueError(f"A password is sent only to https:// URLs, not to {url}")
        # The file is empty for a moment while it is copied over.
        trusted = self._ca_file.read_text() or self._trusted
        if trusted != self._trusted:
            # A context can gain authorities, but never lose one.
            self.tls = _trusting(trusted)
            self._reconnect_until = time.monotonic() + _RECONNECT_S
            self._trusted = trusted
        password = self._password_file.read_text().strip()
        if not password.isprintable():
            raise ValueError(f"{self._password_file} must hold one line, the password")
        return f"Bearer {password}"

    def _sign(self, request: httpx.Request) -> httpx.Request:
        request.headers["authorization"] = self.authorization(str(request.url))
        if time.monotonic() < self._reconnect_until:
            request.headers["connection"] = "close"
        return request


class _CurrentTls(ssl.SSLContext):
    """httpx keeps the context that it was made with, so this one passes each handshake on to the newest."""

    credentials: Credentials

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        return self.credentials.tls.wrap_socket(*arguments, **options)

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        return self.credentials.tls.wrap_bio(*arguments, **options)
