"""Python's changes all fail with DEADLINE_PASSED behind a proxy that doesn't pass the answer's Tarn-Time header on. CONTROL=1 passes it on.

The client from before the fixes (in the checkout BEFORE) is tried through the same proxy."""
import sys
sys.path.insert(0, "journal/trials/bugs")
from clocks_kit import *
import http.server

CALLS = '''
import sys, tarn
data, failed = tarn.Client(sys.argv[1]).records("d"), 0
for i in range(5):
    try:
        data.put("k", {"s": str(i)})
    except tarn.TarnError as error:
        failed += 1
        print(repr(error))
print(tarn.__file__, failed, "of 5 failed")
sys.exit(failed > 0)
'''
with wide() as c:
    host = f"{c.args.net}.0.1"
    c.create("d", 1)
    assert c.put("east", "d", ["warm"])[0] == 200

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            far = http.client.HTTPConnection(host, c.nodes["east-gateway-1"]["port"])
            far.request("POST", self.path, self.rfile.read(int(self.headers["content-length"])), dict(self.headers))
            answer = far.getresponse()
            self.send_response_only(answer.status)
            for name, value in answer.getheaders():
                if name.startswith("content-") or (passes and name.startswith("tarn-")):
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer.read())

    threading.Thread(target=http.server.ThreadingHTTPServer((host, c.args.port + 120), Proxy).serve_forever, daemon=True).start()
    for root, passes in ((os.environ["BEFORE"], False), (".", True), (".", CONTROL)):
        print("Tarn's headers passed on:", passes, flush=True)
        status = subprocess.run([sys.executable, "-c", CALLS, f"http://{host}:{c.args.port + 120}"], env={**os.environ, "PYTHONPATH": f"{root}/clients/python/src"}).returncode
sys.exit(status)
