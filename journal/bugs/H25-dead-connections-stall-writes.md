# H25: connections that die silently stall writes for 30 s

**Found by** a tester, a model.

**How it showed.** When all open connections to one region went silent, and new ones worked, writes of healthy regions waited
for up to 31 s.

**Cause, as reported.** A follower's fetch waits for Kafka's `request.timeout.ms`, which `BrokerSettings.failover` leaves at
30 s. The time fits, but it wasn't traced.

**Fix.** `LeaderConnection` gives up a connection on which no byte has moved for 3 s, and the follower connects again before it drops out of sync.

**Options.** A short `request.timeout.ms` limits a fetch's whole time. A fetch of 8 MB over a slow link would never end, as each try starts TCP
slowly again.

**Cost.** A leader whose sync takes over 3 s is asked again meanwhile.

**Test.** `LeaderConnectionTest`, which fails with Kafka's own connection. In the tester's script no write of 150 failed, and
writes were held up for 3 s.
