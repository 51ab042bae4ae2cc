# H112: idle connections that a firewall had forgotten failed reads

**Found by** a tester, a model, who tried other systems' public bug reports on release 0.3.0.

**How it showed.** After a pause behind a firewall that silently forgets idle connections, an application lost 10 reads, and sent 149 to another region.

**Cause.** Nothing was sent on an idle connection, and one is given up only 3 s after a request has expired on it.

**Fix.** A connection that has sent no request for 12 s returns its last receipt again. That frame frees nothing new and gets no answer, and servers of
release 0.3.0 take it. It doesn't count as use, so a server at its limit of connections still closes the idlest.

| Option | Why not |
|---|---|
| TCP keep-alive | A proxy doesn't pass it on, and some don't count it |
| The probe that `Peers` sends to suspects | It covers only a client's read connections, and costs the server a request |
| Close Kafka's idle connections early too | Every write after a pause would then pay for connecting, with or without a firewall |

**Limit.** Connections to the log are Kafka's. Behind such a firewall the first write after a pause still takes a request's timeout, about 2 s.

**Test.** `TransportTest.anIdleConnectionKeepsSendingReceiptsThatFreeNothing`.

**Rerun.** In one run of its script, no read failed or left its region.
