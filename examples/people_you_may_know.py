"""Usage: python3 people_you_may_know.py GATEWAY_URL [TARN_COMMAND]. Shows one member's best candidates."""

import json
import subprocess
import sys
import tempfile

import tarn

gateway = sys.argv[1]
command = sys.argv[2] if len(sys.argv) > 2 else "./tarn"

with tarn.Client(gateway) as client:
    people = client.records("people-you-may-know").session()
    people.define(["member", "candidate"], place_by=["member"], partitions=2)

    # The nightly job has a row for each of a member's candidates.
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        for member in range(100):
            for candidate in range(100, 150):
                row = {"score": (member + candidate) % 50 / 50, "interests": [candidate % 2, candidate / 100]}
                print(json.dumps({"member": member, "candidate": candidate, **row}), file=file)
        file.flush()
        subprocess.run([command, "push", "people-you-may-know", file.name], check=True, stdout=subprocess.DEVNULL)

    print(people.list(17, order_by="-score", limit=3, fields=["score"]).keys)

    # The member dismisses one candidate, and meets another. The session's next list shows both changes.
    people.write([tarn.Delete((17, 132)), tarn.Put((17, 900), {"score": 0.95, "interests": [0.0, 0.0]})])
    print(people.list(17, order_by="-score", limit=3, fields=["score"]).keys)

    # The server can also rank the candidates against a vector of this request.
    print([ranked.key for ranked in people.top(2, tarn.Prefix(17), "interests", [1.0, 1.0]).top])
