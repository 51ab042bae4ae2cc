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
        self._tls = ssl.create_default_context(cadata=self._trusted)

    def httpx_options(self) -> dict[str, Any]:
        """For building an httpx client of your own."""
        return {"verify": self._tls, "auth": self._sign}

    def _sign(self, request: httpx.Request) -> httpx.Request:
        if request.url.scheme != "https":
            raise ValueError(f"A password is sent only to https:// URLs, not to {request.url}")
        trusted = self._ca_file.read_text()
        if trusted != self._trusted:
            self._tls.load_verify_locations(cadata=trusted)
            self._trusted = trusted
        request.headers["authorization"] = f"Bearer {self._password_file.read_text().strip()}"
        return request


def http_options(credentials: Credentials | None, http: object) -> dict[str, Any]:
    if credentials and http:
        raise ValueError("Give credentials or http, not both. Build http with **credentials.httpx_options()")
    login = credentials.httpx_options() if credentials else {}
    return {"timeout": httpx.Timeout(40.0, connect=2.0), "trust_env": False, **login}
