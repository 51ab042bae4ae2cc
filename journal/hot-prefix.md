# A popular or huge prefix

`Shedder`, `Shares` and `HotPrefix` have since given way to [one queue](queue.md).

## The problem

`--place-by` sends all of a member's reads to one slice. More servers then don't help a popular member, and since a
batch-get of any other dataset touches nearly every slice, one member can slow them all. The client's limit didn't see it: it
follows the quickest recent read, and other members' reads stay quick.

## Reads

| Option | Result |
|---|---|
| `tarn dataset quota` | Exists, but must be set beforehand, and refuses every member alike |
| A fixed rate for each prefix | Not built: it would refuse reads that the server has time for, and a held value costs far less than a sent one |
| A limit for each partition | Not built: it also refuses the other members of that partition |
| More copies of a hot partition | Not built: a copy takes minutes, and a crowd arrives in seconds |
| **A rate for the prefix that has most of a thread's keys, only while others queue** | Chosen. A majority vote finds it in constant space, and reads of other datasets pay one addition |

The server's limit alone was not enough. In `tarn chaos hot-prefix`, 1,718 of about 4,000 reads of other members failed,
because the refusals made the client throttle the whole dataset. With a limit of its own in the client for each popular prefix,
3 failed. Both runs were on a machine with a load average of 70 to 100, so their latencies say nothing.

**The server's limit has not been shown to help on real processes.** On machines of 8 cores the scenario's generator takes the whole
machine: the other dataset's p99 in the second window was 124 and 371 ms with the limit, and 186 to 224 ms without. A leaner trial, with
three servers on one core and the generators apart, gave 23 and 15 ms with it against 49 and 23 on one machine. On a faster one that core
answered all 45,000 reads a second either way. Only the simulated test shows the queue held under 10 ms.

The client's first rule was an eighth of recent reads. On 1,500 servers a member with a twentieth already brings 25 times a
slice's usual load, so the threshold is now under 1%.

## Rows

| Option | Result |
|---|---|
| A check in the pusher | No Spark task sees more than its share, and none knows the servers' disks |
| A check of the manifest | Too late: servers load a push while it is written |
| The existing abort when regions are full | By then every dataset on those servers has stalled, and the regions count as unhealthy |
| **The controller watches each partition's bytes as they arrive** | Chosen. It stops at half of the free disk, since the next version couldn't be loaded beside a larger one |

## The scenario itself

With servers in control of overload, `hot-prefix` failed 727 reads of other prefixes, broke Fresh, and gave another dataset a p99 of 122 ms. Two faults were the scenario's. Its four servers were started for the whole
machine and then pinned to one core, so 64 network threads starved each other and the stream. And its readers of other prefixes also drew the two popular ones, whose refusals are intended: that explains up to 8 failures a run.

The product's faults were [one cutoff for all](overload.md#quiet-datasets-beside-a-loud-one), and a limit that let half of the keys queue. It now tightens while a twentieth do. These were tried only together.
In one run on 16 quiet cores no other read failed, and all promises held. The others' p99 was 9.0 and 11.1 ms, which **misses** 5. On that shared core `overload` shows 3.7 to 5.2 ms with no overload at all, and 7.3 at the rate that the prefix was left.
