# A record of clients' requests, checked against the promises

`run` starts three regions of Tarn's own programs, with a relay between the regions. A recorder in each region reads, writes, pushes and rolls back through
the Java client, HTTP, Redis, an embedded reader and `tarn export`, while `run` inflicts faults. `Check` then holds the record against a model of the manual,
and gives a verdict on each promise in `Check.PROMISES`. The testers who wrote all this are models, and wrote none of the product.

From the project's root, with JDK 25 and Python 3:

    journal/trials/check/run calm --minutes 3 --plant
    journal/trials/check/run regions --seed 7 --minutes 10
    journal/trials/check/run regions --again FOLDER      # checks a kept record again

A run takes about 8 cores and 10 GB, or 5 cores at `--rate .12`. Give runs side by side their own `--port` and `--net`. A seed fixes the faults and the workload,
but not the timing. `CONTROL=1` leaves the faults out. `clocks` and `mixed` need libfaketime.

| Exit status | Meaning |
|---|---|
| 0 | No promise was broken, and all that the run is meant to test had enough evidence |
| 1 | A promise was broken |
| 2 | The run failed, the record has a hole, a plant was missed, or a promise that the run is meant to test is `UNTESTED` |

What a run is meant to test follows from its profile, datasets, faults and callers, by the tables at the top of `run`. A run that ends before a fault
has had its turn may therefore exit with 2. Allow about a minute for each fault, or name fewer with `--faults`.

## Profiles

| Profile | Faults |
|---|---|
| `calm` | None |
| `nodes` | Servers, log nodes, controllers, gateways and clients are killed, paused, or restarted in good order |
| `regions` | A region is killed, frozen, cut off, slowed, destroyed or drained; one link is cut, or one direction |
| `disks` | A node returns on an old, empty or damaged disk; the number of replicas changes |
| `damage` | Log segments and servers' files get flipped bits or lose their ends; a batch's epoch is raised |
| `restarts` | All servers, all log nodes or all nodes are killed at once |
| `rolling` | A region's gateway, a log node and all its servers restart in turn |
| `storm` | Kills, pauses and cuts overlap. Calls may fail, but answers must be right and the cluster must heal |
| `callers` | Short and long pauses and cuts, with the further callers below |
| `clocks` | One region's wall clock is wrong and steps, among kills and pauses |
| `tokens` | Those of nodes and regions, on 136 partitions, so that tokens are shortened |
| `splice` | Short pauses in the middle of large replies |
| `direct` | Those of servers, with so little memory that they read from disk |
| `voters`, `quorum` | Those of the log, with three voters a region; a region and one more log node, beside commands |
| `upgrade` | The cluster, commands and recorders start on `$TARN_PREVIOUS_RELEASE`. The nodes are upgraded in turn, with `--crashes` in between. `--minutes` of other faults follow |
| `tls`, `mixed` | Those of nodes, regions and restarts on a secure cluster; those with disks and clocks too, on a plain one |

`--callers` adds these to any profile:

| Caller | What it does | Verdict |
|---|---|---|
| `impatient` | Hangs up on an HTTP write or a Redis pipeline after 0.25 to 2 s, and writes the same keys through another gateway | 166 |
| `pooled` | Takes any of three Redis connections for each call, and is judged as one session | 301 |
| `closing` | Closes a sequence with a write under way, and then writes the same keys | 302 |

## Reading the verdicts

`held` needs the least evidence that `Check.PROMISES` names. `IMPLICATED` means that a read which broke another promise used this feature.
5, 7, 23, 34, 35, 48 to 51, 53 and 88 depend on time, so each example names the load average. The others must hold at any load.

`--plant` tests the checker. It spoils the record in one place at a time, and each must then be reported under the right promise.

`features.py` records patches, groups, erasures, growth, feeds, restores and accepted losses under the same faults. `judge.py` checks that record, with the same exit statuses.
In an upgrade its commands and feeds change release once the format is raised, while the recorders of `run` keep theirs. With `--loss`, `--shake` kills servers and controllers around the acceptance.

Neither covers power loss, full or slow disks, overload, quotas, changes of members, rights, Spark or the Python client.
