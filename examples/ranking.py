"""Usage: python3 ranking.py GATEWAY_URL [TARN_COMMAND]. A ranking service with an A/B test, on data that it pushes."""

import json
import subprocess
import sys
import tempfile
import zlib

import tarn

gateway = sys.argv[1]
command = sys.argv[2] if len(sys.argv) > 2 else "./tarn"
client = tarn.Client(gateway)


def arm_of(member: int) -> str:
    return "trial" if zlib.crc32(f"experiment-7 {member}".encode()) % 2 else "control"


def rank(member: int, candidates: list[int]) -> str:
    """Reads the member's vector from its arm, and has the candidates scored in that same version."""
    arm = arm_of(member)
    vector = client.records(f"{arm}-members").get(member)
    if vector.value is None:
        return "no ranking"
    jobs = client.records(f"{arm}-jobs")
    best = jobs.top(2, candidates, "embedding", vector.value["embedding"], version=vector.version, timeout=5)
    return f"{arm} {best.label} {[ranked.key for ranked in best.top]}"


def run(*words: str) -> None:
    subprocess.run([command, *words], check=True, stdout=subprocess.DEVNULL)


def roll_out(arm: str, label: str, member: list[float], jobs: list[list[float]]) -> None:
    """Pushes both towers of a model, and serves them in one step."""
    for tower, vectors in ("members", [member] * 5), ("jobs", jobs):
        with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
            file.writelines(json.dumps({"id": key, "embedding": vector}) + "\n" for key, vector in enumerate(vectors))
            file.flush()
            run("push", f"{arm}-{tower}", file.name, "--label", label, "--hold")
    run("activate", arm, "--label", label)


for name in "control", "trial":
    for tower in "members", "jobs":
        client.records(f"{name}-{tower}").define(["id"], partitions=1)
    run("group", "create", name, f"{name}-members", f"{name}-jobs")
roll_out("control", "m41", [1.0, 0.0], [[0.9, 0.1], [0.5, 0.5], [0.1, 0.9]])
roll_out("trial", "m42", [0.0, 1.0], [[0.9, 0.1], [0.5, 0.5], [0.1, 0.9]])
for member in 4, 0:
    print(member, rank(member, [0, 1, 2]))

# The trial has won. The old model can still be read for as long as its version is kept.
roll_out("control", "m42", [0.0, 1.0], [[0.9, 0.1], [0.5, 0.5], [0.1, 0.9]])
print(client.records("control-members").get(0).value, client.records("control-members").get(0, label="m41").value)
client.close()
