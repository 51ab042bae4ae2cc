# H108: a server that returned at a new address was out of reach for up to 30 s

**Found by** a tester, a model, who tried other systems' public bug reports on release 0.3.0.

**How it showed.** A gateway answered no read for 16.5 s beside a ready server that had kept its name and changed its address, as a pod does.

**Cause.** Callers look the name up as the old process dies, and the JVM keeps that answer for 30 s.

**Fix.** The JVM keeps each spelling of a name apart, while resolvers ignore case. So `HostNames` spells the name differently in each second of 32, and asks for
the name as given if that fails. Tarn's own processes also set the cache's lifetime to a second, for Kafka's connections.

| Option | Why not |
|---|---|
| Only the JVM's flags | An application's JVM is not Tarn's to set, and reads the setting once, at its first look-up |
| Netty's DNS client | Another library in the reader's jar, which passes over the system's resolver and its sources |
| Servers publish their address in the control state | It would also outrun a name server's cache. But an address behind NAT differs by caller, and the state itself comes from those servers. Not built |

**Wrong guess.** Not every resolver ignores case. The JDK's own hosts file (`jdk.net.hosts.file`), which the bug's script uses, doesn't, and with the JVM's 30 s the gap
was still 25.5 s there. The system's resolver does: it gave the new address under a new spelling, while the JVM still had the old one.

**The log.** Kafka's clients look names up themselves, and have no setting for a resolver. At first the build mapped Kafka's resolver to `LogNodeNames`, which spells names in the same way.
That worked only in the jars that rename Kafka, so the `-plain` jars still followed the JVM's cache. Each of the four kinds of client now gets that resolver by reflection, and the mapping has gone.
`LogNodeNamesTest` moves a listener under each kind, in a JVM that never forgets an address. All four failed before.

**Limits.** A name with under five letters has fewer spellings. A JVM that is set to keep answers for ever keeps those of all 32. Name servers have caches of their own.

**Test.** `HostNamesTest`, against a model of the JVM's cache.

**Rerun.** Its script's gap was 0.2 s. With the JVM's 30 s, as in an application, and a hosts file that lists every spelling, it was 0.1 s. That is one run of each.
