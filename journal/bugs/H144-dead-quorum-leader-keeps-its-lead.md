# H144: the quorum's dead leader kept its partitions for a whole session

**Found by** adding `region-and-node` to CI. With a region lost and the leader of Kafka's quorum killed, a new client's command must work within 10 s.
It took 10.4 s on an overloaded machine, and 9.7 s on cores of its own.

**Cause.** In the nodes' logs the election took under 2 s, and the dead node's partitions moved about 5 s after it. A new leader gives every broker a whole new session.
The supervisor cut that short only for brokers of a silent region, and this broker's region still had other nodes.

**Fix.** A new leader also fences the old leader at once, if that has been silent for 1.4 s.

**Options.** Fencing every silent broker at an election would be simpler. But a busy broker can be silent that long, and fencing it while a region is lost stops its partitions.

**Test.** `region-and-node`, which had failed once in two runs. In the first run after the fix the command took 2.7 s. Another node led the quorum in that run,
so the whole difference may not be the fix's. No test shows the rule alone.
