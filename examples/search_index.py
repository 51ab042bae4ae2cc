"""Usage: python3 search_index.py GATEWAY_URL [TARN_COMMAND] [OTHER_GATEWAY_URL]. Keeps a search index in step."""

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Mapping

import tarn

gateway = sys.argv[1]
command = sys.argv[2] if len(sys.argv) > 2 else "./tarn"
other_gateway = sys.argv[3] if len(sys.argv) > 3 else gateway
NAME = "profiles"


class Index:
    """Stands in for a search engine. A real one saves the token after the rows, or together with them."""

    def __init__(self) -> None:
        self.documents: dict[str, tuple[object, str]] = {}
        self.token: str | None = None

    def catch_up(self, client: tarn.Client) -> None:
        """Returns once it has all that was saved before the call. A service would simply go on calling."""
        begun = time.monotonic()
        while True:
            asked = time.monotonic()
            try:
                changes = client.records(NAME).changes(self.token, wait=0.2)
            except tarn.TarnError as error:
                if error.code not in ("UNAVAILABLE", "OVERLOADED", "SESSION_AHEAD"):
                    raise
                time.sleep(1)
                continue
            if changes.reset:
                self.token = None
                self.documents.clear()
            for row in changes.rows:
                if row.value is None:
                    self.documents.pop(row.id, None)
                else:
                    self.documents[row.id] = row.key, row.value["title"]
            self.token = changes.next
            if changes.lag_ms < 1000 * (asked - begun):
                return

    def search(self, word: str) -> list[str]:
        return sorted(str(key) for key, title in self.documents.values() if word in title.split())


def push(titles: Mapping[str, str], *options: str) -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        file.writelines(json.dumps({"member": member, "title": title}) + "\n" for member, title in titles.items())
        file.flush()
        subprocess.run([command, "push", NAME, file.name, *options], check=True, stdout=subprocess.DEVNULL)


index = Index()
with tarn.Client(gateway) as client:
    profiles = client.records(NAME)
    profiles.define(["member"], partitions=2)

    def show(step: str) -> None:
        index.catch_up(client)
        print(f"{step}: {index.search('engineer')}")

    push({"ada": "data engineer", "bo": "designer", "cy": "engineer"})
    show("A push")
    profiles.put("dee", {"title": "sound engineer"})
    show("A write")
    push({"bo": "design engineer"}, "--patch", "--as-of", profiles.cut())
    show("A patch")
    profiles.erase(["ada"])
    show("An erasure")
    push({"bo": "manager", "cy": "engineer", "eve": "engineer"}, "--as-of", profiles.cut())
    show("The next push")
    profiles.delete("cy")

if other_gateway != gateway:
    input("Stop the first gateway's region, and press Enter.\n")

# The cluster keeps nothing for a consumer, so after the loss of a region the token works in any other.
with tarn.Client(other_gateway) as client:
    show("Another region")
