# Checking the promises

## The problem

Tarn's reads may be stale, so a linearizability checker would reject every run. Its own promises are weaker, but they
involve things that a register model lacks: a base under the stream, cuts, rollbacks, partial updates, and writes that
time out and land later. One checker had to serve real processes, a simulation, and recorders on many machines.

## Options

Only the chosen one was built, so there are no comparative measurements.

| Option | For | Against |
|---|---|---|
| Search for an order that explains the history, as Knossos and Porcupine do | Trusts nothing that the system says | Exponential in the number of open writes, and a write of unknown outcome never closes |
| Replay the log afterwards and compare, as etcd's robustness tests do | Exact | The log is trimmed as the run goes, and a log that lost a record would agree with the replicas that lost it too |
| Compare replicas at the end | Cheap | Sees nothing that healed, and nothing that all replicas got wrong |
| A counter in each value, one writer a key | Simple | A delete and an absent key carry no counter, and a cut can't be placed among the counters |
| **Stamp each field, and take each saved write's offset from its acknowledgement** | No search; exact for saved writes; no clock is shared | Trusts offsets and cuts, so those need checks of their own |

Each answer is turned into the stream positions at which a correct replica would give it. No such position breaks
Written or One version. The first saved write past the last of them is what the answer lacks, which decides Lag, Fresh
and Saved. A session keeps the lowest position that explains all it has seen of a key, which decides Forward.

Offsets are checked for being unique and in the order of their calls; a log that loses its tail hands the same ones
out again. A cut is checked against the writes that ended before its push began, and that began after.

## Choices within it

**Unknown outcomes** get a lowest offset and no highest, until a read shows them. So after a delete of unknown outcome,
that key may read as absent for the rest of the run. Write-once keys have no deletes, and cover that gap.

**Excuses are events.** Served and Fresh hold only up to a limit of faults, and the script knows when it passes that
limit. It records so in the history. The type refuses an excuse for any other promise.

**Too little traffic fails.** A cluster that answers nothing breaks no safety promise. Each verdict counts the
observations that could have broken it, and Saved needs every written key to be read back.

## Faults without root

| Option | Against |
|---|---|
| netem and iptables, or containers | Need privileges that CI and laptops often lack |
| A switch inside Tarn's transport | Misses Kafka's connections, and puts test code in the product |
| **A host name for each region, resolved by each region's JVMs to TCP proxies** | A connection across a cut opens and then hangs, where a real one would not open |

The last is the harder case for a client: it is also what a paused process looks like. Clients in the tool's own
process share one resolver, so the proxies swap the host names in Kafka's replies for addresses of the same length.

A full disk is a file-size limit of 0, set on the running process with `prlimit`. A small tmpfs would be closer to the
real thing, but needs root.

## What it found

| Scenario | Symptom | Cause |
|---|---|---|
| `region-loss`, `region-behind` | No push could begin for over 30 s | Brokers forward new topics to the quorum's leader, and waited 30 s on a silent one. Killing it, which resets the connection, doesn't show this |
| `region-cut` | A replica halted for good, claiming that the log had lost records | It had copied newer records from another region, and then asked its own broker, which still thought that it led |
| `disk-full` | Answers over 10 s old, with fresh replicas next door | Clients shunned the stuck replica for 1 s at a time, and took the answer that told them to |
| `random` | A log node died at every start | Its disk check reopened the partitions of a deleted topic with a larger index than Kafka was set to accept |
| `region-cut` | One read in 526 failed with the wrong error | It moved to a newer version just before its deadline, and forgot that its session was ahead |
| `random`, `region-cut` | After all servers had been down, one client never got another answer; after a cut, reads failed as overloaded | Every waiting read asked every dead replica several times a second: 184,000 calls for 500 reads in a unit test, and under 2,000 with a cap. That this buried the client's network thread is inferred from its history, not from a thread dump |
| Any swap | The lag read as unknown for a moment | A new version started with no freshness. No promise forbids that; it showed as a spike on the chart |

No run has shown a lost write, a wrong value, a mixed batch or a session going backward.

## Wrong guesses

- The checker took all writes from one region for one client's, and so reported reordering when `log-down` started new
  clients beside the old ones' queued writes. A write now names its client.
- Two cores of a machine at load 150 are not a two-core machine. The traffic itself fell to a sixth of its rate, sent
  its arrears of 1,800 reads in one second, and had half of them shed. The traffic stays open-loop all the same.
- A push from a slow clock after one from a fast clock looked sure to be refused. The fold already guards against it.

## A scenario that failed by chance

`clock-steps` once ended as `INCOMPLETE`, "need faketime", on a machine that had it. Each node that is killed under libfaketime leaves a
semaphore that is named by its process id, and the `faketime` command fails if it later gets that id. There were 156 of them, among 32,768 ids.
A planted one gave the same failure. The command's shell now first removes what bears its own id. The scenario's faults and limits are unchanged.
