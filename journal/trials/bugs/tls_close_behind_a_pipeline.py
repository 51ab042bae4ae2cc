"""S1500 with the close_notify behind further commands, and over HTTPS. TCP stays open throughout.

Its argument is the folder of the bugs' scripts. CONTROL=1 sends no close, and then demands that the held writes do land."""
import sys
sys.path.insert(0, sys.argv[1] + "/lib")
from plain import *
import redis, socket, ssl

BEHIND = [0, 1, 300, 1500, 20_000, "https"]


class Secure(Plain):
    def up(self):
        self.run("local", "up", "--secure", "--dir", self.dir, "--servers", self.servers, "--port", self.port)


with Secure(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 2)
    c.run("security", "user", NAME, "--write", NAME, "--read", NAME)
    time.sleep(3)
    ca, password = str(c.dir / "security/ca.pem"), (c.dir / f"security/users/{NAME}.password").read_text().strip()
    port = lambda region: int(c.nodes(role="gateway", region=region)[0]["redis"].rpartition(":")[2])
    east, other = (redis.Redis("127.0.0.1", port(region), ssl=True, ssl_ca_certs=ca, username=NAME, password=password) for region in ("east", "central"))
    keys, links = [f"{NAME}:k{behind}" for behind in BEHIND], []
    for behind, key in zip(BEHIND, keys):
        east.set(key, '{"n": 0}'), other.set(key, '{"n": 0}')
        tcp = socket.create_connection(("127.0.0.1", port("east") - (behind == "https")))
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
        links.append(ssl.create_default_context(cafile=ca).wrap_socket(tcp, server_hostname="127.0.0.1"))
        links[-1].sendall(b"GET /v1/datasets HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n" if behind == "https" else f"AUTH {NAME} {password}\n".encode())
        links[-1].recv(4096)
    c.pause(c.nodes(role="gateway", region="east"))
    for behind, key, link in zip(BEHIND, keys, links):
        body = json.dumps({"writes": [{"key": "khttps", "value": {"n": 1}}]})
        post = f"POST /v1/datasets/{NAME}/write HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {password}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        link.sendall((post if behind == "https" else f"HMSET {key} n 1\n" + "PING\n" * behind).encode())
        link.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            CONTROL or link.unwrap()
    time.sleep(1)
    for key in keys:
        setup(other.set(key, '{"n": 2}'), "no newer write")
    c.resume()
    time.sleep(10)
    undone = [behind for behind, row in zip(BEHIND, other.mget(keys)) if json.loads(row)["n"] != 2]
    verdict([] if undone == (BEHIND if CONTROL else []) else [f"the held writes that landed: {undone}"])
