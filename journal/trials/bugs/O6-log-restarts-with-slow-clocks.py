"""All machines restart, with the log's clocks 40 s behind. A push as of a true time then hides a write that was saved after that time.

Run it from a checkout's root; it needs faketime. CONTROL=1 leaves the clocks right."""
import datetime, gzip, json, os, pathlib, subprocess, sys, tempfile, time

CONTROL = os.environ.get("CONTROL") == "1"
BOOT = pathlib.Path("/proc/sys/kernel/random/boot_id").read_text().strip().encode()
SLOW = [] if CONTROL else ["faketime", "-m", "--exclude-monotonic", "-f", "-40s"]

with tempfile.TemporaryDirectory() as folder:
    env = {**os.environ, "TARN_CLUSTER": f"{folder}/cluster.toml", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}

    def tarn(*words, rows=None, check=True):
        return subprocess.run(["./tarn", *words], env=env, input=rows, text=True, capture_output=True, check=check)

    try:
        tarn("local", "up", "--regions", "1", "--port", os.environ.get("BAR_PORT", "7400"))
        tarn("dataset", "create", "d", "--key", "id", "--partitions", "1")
        tarn("write", "d", "-", rows='{"id": 1, "n": 1}')
        tarn("local", "down")
        for clock in pathlib.Path(folder).rglob("clock.gz"):
            clock.write_bytes(gzip.compress(gzip.decompress(clock.read_bytes()).replace(BOOT, b"0" * len(BOOT))))
        time.sleep(45)
        # faketime lives as long as the nodes do.
        subprocess.Popen([*SLOW, "./tarn", "local", "up"], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(5)
        for _ in range(30):
            if tarn("get", "d", "1", check=False).returncode == 0:
                break
        as_of = datetime.datetime.now(datetime.UTC).isoformat()
        time.sleep(2)
        tarn("write", "d", "-", rows='{"id": 1, "n": 2}')
        push = tarn("push", "d", "-", "--as-of", as_of, rows='{"id": 1, "n": 1}', check=False)
        n = json.loads(tarn("get", "d", "1", "--json").stdout)["values"][0]["n"]
        print(f"the push exited with {push.returncode}, and n is {n}:", " ".join(push.stderr.split()))
    finally:
        tarn("local", "down", check=False)
sys.exit(n != 2)
