# H2071: a rebuild stays with a donor whose link trickles

It came with [the fix of H1926](H1926-rebuild-collapses-on-a-slow-link.md).

**Found by** the tester of that fix, a model.

**How it showed.** One of three servers sent at 500 kbit/s. An emptied neighbour had 31 of 43 MiB after 40 s and wasn't ready, beside a sound neighbour and a sound log. Release 0.6.0 was ready in 11 s. Nothing was lost.

**Cause.** A transfer now lasts for as long as its bytes move, and a replica that copies chooses another donor only when a transfer fails.

**Fix.** `SlowDonors` sees every transfer of a server's or an embedded reader's copies, of streams and of bases. It sends a step that has taken 3 s to another replica too. If that gives four times the rate,
all steps at the slow peer fail, and `SourceRule` passes it over for a minute. A sealed push leaves a slow leader in the same way. The options are in [timeouts-on-silence](../timeouts-on-silence.md#a-slow-donor).

**Cost.** A trial's chunk is thrown away, and may cross between regions. Behind its own slow link a server spends a chunk on each trial, at gaps that grow.

**What is left.** The log is no rival, so a copy stays with its peers if all of them trickle. So does a push until it is sealed.

**Tests.** `SlowDonorTest`, whose cases with a slow peer failed with the trials taken out. It replaces the expected failure in `TransferTest`, which now shows that a transfer that was given up ends.

| On real processes | Before | After |
|---|---|---|
| `H2071_rebuild_stays_with_a_trickling_donor.py` | 31 of 43 MiB after 51 s | Ready after 17 s, of which the JVM's start took over 10 on crowded cores |
| H1926's script | Whole after 35 s, for 375 MiB on the link | 35 s, for 377 MiB |
