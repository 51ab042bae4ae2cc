# W1961: a Redis client's reads go backward when its gateway fails

**Open.** It is what remained of [W656](W656-pool-reads-go-backward.md).

**Found by** a tester, a model, with redis-py. The script is `journal/trials/bugs/W1961-redis-reads-go-backward.py`.

**How it shows.** A client reads 2. Its gateway is killed or restarted, the client reconnects by itself, and reads 1. That takes a canary in its region, or a replica that lags.

**Cause.** A Redis user's session lives in one gateway's heap. The protocol carries no token, and the client gets no error at which it could send `TARN.SESSION`.

**Cures, none built.**

| Option | Price |
|---|---|
| A user's first read at a gateway waits for a state that is later than that moment, in every region's newest version | In a region that is cut off, or while the log is down, a new gateway answers no Redis read. That breaks Served, for all the clients that never read anywhere else |
| A gateway keeps its users' sessions on its disk | It covers only a restart, and needs a sync before each answer or a bound written ahead |
| Gateways tell each other their users' floors | The last moments before a kill are still lost, unless each read waits for that |

**Test.** `RedisSessionsTest.aClientThatMovesToAnotherGatewayKeepsToWhatItSaw`, which is expected to fail.
