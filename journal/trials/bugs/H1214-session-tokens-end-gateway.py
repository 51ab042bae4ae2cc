"""Idle Redis connections keep the tokens of TARN.SESSION outside every budget, for names that are no dataset. CONTROL=1 uses one name."""
import base64, os, struct, time
from one_region import *


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


body = b"\1" + struct.pack("<q", 7) + b"\0" + b"\0\1" * 8193  # A well-formed token of 22 KB, with 8,193 partitions.
TOKEN = base64.urlsafe_b64encode(body + struct.pack(">I", crc32c(body))).rstrip(b"=")
with One() as c:
    kept = []
    try:
        for _ in range(int(os.environ.get("CONNECTIONS", 30))):
            kept.append(c.redis(socket_timeout=40))
            for name in range(64):
                kept[-1].execute_command("TARN.SESSION", f"nothing{0 if CONTROL else name}", TOKEN)
    except redis.RedisError as error:
        print(f"connection {len(kept)}: {error}")
    time.sleep(2)
    log = (c.dir / "logs/east-gateway-1.log").read_text()
    verdict([] if c.nodes(role="gateway")[0]["up"] else ["the gateway ended: " + log.splitlines()[-1][:200]])
