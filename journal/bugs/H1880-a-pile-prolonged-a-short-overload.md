# H1880: the reads that had piled up prolonged a short overload

**Found by** the simulation, in the work on [H1710](H1710-a-stall-was-taken-for-an-overload.md). After a threefold overload of 1 to 3 s, new reads were refused for up to 7.8 s.
The manual had promised 2 s, and for a while admitted 9.

**Cause.** We counted the late failures by how long they had waited. All were quick refusals, and none had used up its patience. The reads of the overload waited in their clients for 5 s, competed with new ones as equals, and so kept the cutoffs up.
When they expired, their clients concluded that waiting was useless, and refused the new reads too.

**Fix.** A pile gives way, and its expiry alone starts no refusals.

- A read that has waited for 1.5 s in a pile has an eighth of its priority. Reads that came after the pile stopped growing gain priority as they wait.
- Quick refusals begin only if the answers have fallen behind in each of the last three half seconds.

The first replaces H1710's rule that no read gains priority beside a pile.

This is how many seconds after the overload's end the last read that failed was begun, with the default timeout. Each cell is the worst of 4 and 40 clients, and of a load of 40 and 80% afterwards.
[`ShortOverloads.java`](../trials/ShortOverloads.java) prints it, in simulated time. The old code ran on one seed, and the new on three.

| The overload lasts | 1 s | 2 s | 3 s | 4 s | 5.3 s | 7 s |
|---|--:|--:|--:|--:|--:|--:|
| A surge, before | 6.3 | 1.0 | 0.8 | 1.4 | 0.6 | 0.8 |
| Now | **5.8** | 1.8 | 1.0 | 1.3 | 1.1 | 1.1 |
| From the clients' start, before | 7.8 | 3.9 | 3.0 | 1.9 | 1.1 | 0.8 |
| Now | 0.5 | 0.5 | 0.5 | 0.5 | 1.1 | 0.9 |
| Slow servers, before | 0 | 4.2 | 3.2 | 2.3 | 1.6 | 1.3 |
| Now | 0.1 | 0.5 | 0.3 | 0.4 | **3.5** | 1.8 |

**Two cells are still over 2 s, where seven were, and one of the two got worse.** So the limit of 2 s is not restored, and the manual says 6. Our guess is that some clients have begun to refuse there, and go on while the piles of others keep the cutoffs up.

**Cost.** After an overload of one second, more of its own reads fail, since they get only the capacity that is spare. On the same seed 3,376 failed in place of 2,403 in the surge, and 2,283 in place of 1,881 from the start.
After longer ones about as many fail as before, or up to half fewer.

| Option ([the switches](../trials/yielding-pile-variants.patch)) | The worst of five short overloads |
|---|---|
| The pile has priority 0, once it has grown for 1.5 s | 7.6 s. A pile of one second never gave way |
| That, and a read waited in vain only if none of the pile got through meanwhile | 7.8 s |
| The pile gives way at once, and a fading mean says whether the answers are behind | 5.7 s. The mean remembered the overload |
| Only the rule of three half seconds | 7.8 s. New reads then expired behind the pile |
| That rule, and the pile has priority 0 at once | 1.4 s. But a burst and a job with 1,500 reads under way lost reads, and those of a tenfold overload's second half second were answered less often |
| Half the priority, from the pile's second look | 5.9 s |
| An eighth, after 1.5 s | 2.3 s |

With that last option, it remained to choose when quick refusals end. Under a lasting overload from another region the cutoffs swing slowly, and each end lets a new pile build up.
`OverloadTest.aCrowdsQueueAbroadAfterAStallIsNotTakenForALongerRoute` shows that, and its limit is 3,000 ms.

| Quick refusals end | The table's worst cell | The answered reads' p99 abroad, ms |
|---|--:|--:|
| With one half second in which the answers keep up | 1.9 s | 3,110 |
| With two | 2.8 s | 2,970 |
| With three | 3.7 s | 2,937 |
| **As before: with an ebb in demand, or 1.5 s without a refusal.** Chosen, since a lost region's readers matter more | 5.8 s | 199, as before |

**Test.** `ManyClientsTest.aPileGivesWayToTheReadsThatComeAfterItsOverload` failed 544, 436, 452 and 236 reads before.

[The limit of 2 s has since been restored](../capacity.md#quick-refusals-and-the-pile), and both rules above replaced.
