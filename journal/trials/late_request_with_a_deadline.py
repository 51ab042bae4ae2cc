"""A proxy holds two requests, and delivers them after their caller has given up and closed its connection. The write lands over a newer
one, and the PUT makes a deleted dataset again (promises 166 and 191).

This copy differs from the original only in that the write sends its timeout as a deadline.
CONTROL=1 has the proxy drop a request whose caller has left."""
import pathlib, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *
import http.client, socket, urllib.parse


def send(address, verb, path="", body=None, timeout=30, **headers):
    connection = http.client.HTTPConnection(*address, timeout=timeout)
    with contextlib.closing(connection):
        connection.request(verb, f"/v1/datasets/{NAME}{path}", body and json.dumps(body), {"Content-Type": "application/json", **headers})
        reply = connection.getresponse()
        return reply.status, json.loads(reply.read())


def held(*request):
    """The caller times out at the proxy. Returns the proxy's delivery."""
    with socket.create_server(("127.0.0.1", int(os.environ.get("BAR_PORT", 21000)) + 90)) as proxy:
        with contextlib.suppress(TimeoutError):
            send(proxy.getsockname(), *request, timeout=1, **({"Tarn-Deadline": str(int(time.time() * 1000) + 1000)} if request[0] == "POST" else {}))
        text = proxy.accept()[0].makefile("rb").read()

    def deliver():
        if not CONTROL:
            with socket.create_connection(gateway, 30) as onward:
                onward.sendall(text)
                print(onward.makefile().readline().strip())
    return deliver


with Plain(servers=1) as c:
    url = urllib.parse.urlparse(c.urls["east"])
    gateway, bugs = (url.hostname, url.port), []
    definition = {"key": ["id"], "partitions": 1, "schema": {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "n", "type": "long"}]}}
    late_put = held("PUT", "", definition)
    setup(send(gateway, "PUT", "", definition)[0] in (200, 201), "no dataset")
    late_write = held("POST", "/write", {"writes": [{"key": "k", "value": {"n": 1}}]})
    c.write({"key": "k", "value": {"n": 2}})
    late_write()
    if c.get("k", session=c.write({"key": "last", "value": {"n": 0}}))["values"] != [{"n": 2}]:
        bugs.append("a write that was given up replaced a newer, saved one")
    setup(send(gateway, "DELETE", "", {"confirm": True}, **{"If-Match": json.dumps(send(gateway, "GET")[1]["revision"])})[0] == 200, "no deletion")
    time.sleep(3)
    late_put()
    if send(gateway, "GET")[0] == 200:
        bugs.append("the deleted dataset exists again")
    verdict(["; ".join(bugs)] if bugs else [])
