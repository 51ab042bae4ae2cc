import os, socket, subprocess, sys
def tarn(*w, timeout=150):
    """Through Cli.java if CLI_PORT is set."""
    w = list(map(str, w))
    try:
        if "CLI_PORT" not in os.environ or w[0] == "local" and w[1] != "status": return subprocess.run(["./tarn", *w], text=True, capture_output=True, timeout=timeout)
        with socket.create_connection(("127.0.0.1", int(os.environ["CLI_PORT"])), timeout) as s:
            s.sendall(("\t".join(w + ["--cluster", os.environ["TARN_CLUSTER"]]) + "\n").encode()); code, out, err = s.makefile().read().split("\0")
            return subprocess.CompletedProcess(w, int(code), out, err)
    except (subprocess.TimeoutExpired, TimeoutError): return subprocess.CompletedProcess(w, 99, "", "TIMEOUT")
if __name__ == "__main__": d = tarn(*sys.argv[1:]); print(d.stdout + d.stderr, end=""); sys.exit(d.returncode)
