"""A stream of 12,000 SETs of 10 KB, as from `redis-cli --pipe`, falls to about 20 a second once it has spilled. CONTROL=1 sends 1,000 at a time."""
import socket, time
from one_region import *
with One() as c:
    tarn.Client(c.urls["east"]).raw(NAME).define(None, partitions=2)
    s = socket.create_connection(("127.0.0.1", c.redis().get_connection_kwargs()["port"]))
    part = b"".join(b"*3\r\n$3\r\nSET\r\n$%d\r\n%b:%04d\r\n$10000\r\n%b\r\n" % (len(NAME) + 5, NAME.encode(), i, b"x" * 10000) for i in range(1000))
    times, began = [], time.time()

    def send():
        for number in range(12):
            while CONTROL and len(times) < number * 1000:
                time.sleep(.01)
            s.sendall(part)

    threading.Thread(target=send, daemon=True).start()
    for reply in s.makefile("rb"):
        setup(reply == b"+OK\r\n", reply)
        times.append(time.time() - began)
        if len(times) == 12000 or times[-1] > 20:
            break
    rate = sum(t > times[-1] - 5 for t in times) / 5
    print(f"{len(times)} saved in {times[-1]:.0f} s, and {rate:.0f} a second at the end", flush=True)
    verdict(["the pipeline crawls"] if rate < 50 else [])
