"""How a client proves who it is to a secure cluster's gateways, and checks them."""

import os
import ssl
from pathlib import Path
from typing import Any

import httpx


class Credentials:
    """A user's password file and the cluster's ca.pem. Both are read for each request, so they can be rotated."""

    def __init__(self, password_file: str | os.PathLike[str], ca_file: str | os.PathLike[str]) -> None:
        self._password_file = Path(password_file)
        self._ca_file = Path(ca_file)
        self._trusted = self._ca_file.read_text()
        self.tls = ssl.create_default_context(cadata=self._trusted)

    def httpx_options(self) -> dict[str, Any]:
        """For building an httpx client of your own."""
        return {"verify": self.tls, "auth": self._sign}

    def authorization(self, url: str) -> str:
        """The header's value for a request to this gateway."""
        if not url.startswith("https://"):
            raise ValueError(f"A password is sent only to https:// URLs, not to {url}")
        trusted = self._ca_file.read_text()
        if trusted != self._trusted:
            self.tls.load_verify_locations(cadata=trusted)
            self._trusted = trusted
        password = self._password_file.read_text().strip()
        if not password.isprintable():
            raise ValueError(f"{self._password_file} must hold one line, the password")
        return f"Bearer {password}"

    def _sign(self, request: httpx.Request) -> httpx.Request:
        request.headers["authorization"] = self.authorization(str(request.url))
        return request
