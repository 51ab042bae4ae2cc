"""Usage: python3 members.py GATEWAY_URL DATASET, on a dataset with the schema members.avsc."""

import asyncio
import sys

import tarn

gateway, name = sys.argv[1:]

with tarn.Client(gateway) as client:
    members = client.records(name).session()
    members.write(
        [
            tarn.Put(17, {"connections": 3, "embedding": [1.0, 0.0]}),
            tarn.Put(18, {"connections": 4, "embedding": [0.0, 1.0]}),
            tarn.Set(17, {"connections": 5}),
        ]
    )
    print(members.get_many([17, 99], fields=["connections"]).values)
    print(members.top(1, [17, 18], "embedding", [0.0, 2.0], "cosine").top)


async def read_elsewhere(token: str | None) -> None:
    async with tarn.AsyncClient(gateway) as client:
        print((await client.records(name).session(token).get(18)).value)


asyncio.run(read_elsewhere(members.token))
