# H25: connections that die silently stall writes for 30 s

**Found by** a tester, a model: report more.md.

**How it showed.** When all open connections to one region went silent, and new ones worked, writes of healthy regions waited
for up to 31 s.

**Cause, as reported.** A follower's fetch waits for Kafka's `request.timeout.ms`, which `BrokerSettings.failover` leaves at
30 s. The time fits, but it wasn't traced.

**Open.** No fix has been tried.

**Test.** `BrokerSettingsTest.aFollowerSoonLeavesAConnectionThatHasDied` is expected to fail. It checks only that setting,
not the stall.
