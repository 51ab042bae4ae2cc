# Listing all rows of a prefix

## The problem

`--place-by` put a member's rows into one partition, but nothing could list them: bases are unsorted, and both indexes hold only hashes of whole keys.
The last round's features bred about a hundred bugs where two met, so the rule was that a directory only proposes keys, and the get's look-up decides.

## The ten meetings

| It meets | What happens |
|---|---|
| A swap | A base gets its directory in its seal, so a version that is ready can be listed |
| A rollback | Each base keeps its directory. The stream's keys are filtered by the version's lowest cut |
| A patch | Its base proposes keys too, its deletes included. The look-up finds the owner |
| A group | To the client a list is a get of one key, so `GroupRead` needs nothing |
| An erasure | The look-up says absent, and its position counts. A rewrite may have dropped the key, so with a ledger a list names at least the version's lowest position. Directories hold keys, so a spare base loses its directory, and a trim sweeps the stream's |
| An expiry | The look-up decides |
| A session | The answer's position is the highest of all candidates, absent ones and those past the limit too. A checkpoint's position counts even with no candidate |
| A growth | A prefix never splits. A child's base may list its sibling's prefixes, which nobody asks it for |
| A restore | A new base and checkpoint layer, each with a directory. Parts, notes and carried deletes have keys that begin with a random id, which a short prefix can match by chance, so they are filtered |
| An accepted loss | A replica that is rebuilt gets a new stream store and directory. The get's check of `predatesLoss` is shared |

## Decisions

- **The wire.** A list is a view whose one key is the prefix, and whose value is the reply that a get of the rows would have had. Sessions, hedges, versions, groups, quotas and the
  embedded reader then needed no new code, and entries still go out as stored. Release 0.5.0 takes any unknown view for a score, so a list carries a length of -1 where a score has its field's. It then refuses it as malformed.
- **The base's directory holds keys, not places.** Places would take 6 bytes a key in place of 18, but a cold list would read each entry to learn its key, before the look-up could tell whether that entry is needed.
- **Buckets, not a slot for each prefix.** A counting sort through a file then builds it without heap. A prefix with millions of keys slows the few that share its bucket, so large buckets leave the network thread.
- **The stream's directory listens to the store.** A first design read new chunks at each list. That costs a file read for each list under writes. It is on the heap, since an off-heap table of growing buckets needs an allocator.
  It isn't stored, so a restart reads the stream once. The index's hints have no keys.
- **A huge streamed prefix keeps only its newest 10,001 keys.** For any cut the list is then either whole or refused. A cap on the bucket, which was tried first, refused the prefix's neighbours too, and splits spread that.
- **Ranking reads each row twice,** first the order's field and then the chosen rows. A merged row can change in between, so the second position must equal the first, or the list starts again.
- **Unranked lists are sorted by the client,** which keeps the server at the cost of a get.

## Figures

`ListBenchmark` times a server's CPU without the socket, on a million shuffled rows of 5,000 members. Each figure is the median of 15 turns in one run, on cores that other work shared.

| Rows of a list | Get of the 200 keys, µs | List, µs | Top 20 by a field, µs |
|---|--:|--:|--:|
| 100 B, in memory | 42.6 | 45.6 | 123.5 |
| The same, a tenth streamed | 44.0 | 46.9 | 108.8 |
| 1 KB, from disk with no cache, CPU of all threads | 1,075 | 1,075 | 1,275 |

So a list costs 1.0 to 1.07 times the get. A top 20 from memory costs 2.5 to 2.9 times, since the server must check and decode each row that a get only copies.

**The plain get is no slower.** With `-DgetOnly=true`, the earlier `BatchRead` and `RequestCodec` ran beside the new ones on one core, three times: 50.9, 40.5 and 61.5 µs before, and 52.1, 40.3 and 60.4 after.
The client's side wasn't measured. It gained a few tests for null in each read.

Through each interface, on one region with one server and three shared cores, the median of one run in ms:

| Interface | Rows | Get | Get of an earlier version | Get by label | List | Top 20 |
|---|--:|--:|--:|--:|--:|--:|
| Java | 5 | 0.12 | 0.11 | 0.08 | 0.13 | 0.13 |
| | 200 | 0.38 | 0.29 | 0.27 | 0.20 | 0.38 |
| | 9,000 | 8.6 | 13.4 | 10.1 | 7.2 | 18.3 |
| Embedded | 5 | 0.02 | 0.02 | 0.015 | 0.013 | 0.05 |
| | 200 | 0.21 | 0.15 | 0.12 | 0.06 | 0.10 |
| | 9,000 | 4.9 | 5.5 | 5.5 | 2.6 | 2.9 |
| Python, over HTTP | 5 | 0.58 | 0.60 | 0.47 | 0.82 | 0.74 |
| | 200 | 2.0 | 1.6 | 1.5 | 1.7 | 1.1 |
| | 9,000 | 50 | 55 | 45 | 39 | 20 |

The columns ran from left to right in a young JVM, which favours the later ones. A prefix of 30,000 keys was refused in 1.6 ms. The command takes 1.4 to 1.6 s for each, which is its start.

A top 20 sends 2.7 KB, and the list 31 KB. The directory of the million keys has 18.5 MB, and took 0.8 to 1.8 s to build.

## How it was checked

- `RankingSchedulesTest` lists through clients, embedded readers and single replicas, and judges each list by the oracle. Two planted faults failed it at the first seed: leaving out absent keys' positions, and leaving out the checkpoint's directory.
  It found no fault in the product, and one in the model of rollbacks, which didn't know that a rollback that changes nothing is refused.
- The request parser of 0.5.0, compiled from that release's source, refused all 21 shapes of a list as malformed. No whole server of that release was asked.
- `lab/check/features.py --ranking` records lists and reads of kept versions. Its first run, cut short and on too few cores, had 10,999 listed rows and no wrong value. It showed that a refusal of a label, while no control state
  was current, claimed that the dataset was missing.
- A second run had 41,037 listed rows and 3,090 answers of kept versions, through patches, erasures, growth, kills and a wipe of all servers. None was wrong, and the three new plants were noticed. **Its verdict was still `broken`.** It had three cores under a load
  average of over 200, and every restore ran out of the script's 60 s, so a feed stayed held and its last messages never arrived. That load is the likely cause, and was not shown to be. The plant that moves patches' cuts was missed, with only two patches in the record.
- A third run, `features.py nodes --ranking --loss --rate .12 --minutes 4` on six cores, was complete: eight faults with an accepted loss, 12 restores, 77,819 listed rows, and 6,541 answers of kept versions, 158 of them of an earlier
  version by label. **No answer was wrong, no call failed without cause, nothing timed out, and nothing was untested.** So the timeouts did come from the load. The judge still printed `broken`, for one event: a log node died of a SIGKILL that
  the script hadn't sent. Another program on the machine was then killing by saved process ids that had gone stale, which is the likely cause, and could not be confirmed. It was not run again.

## Not built

- Paging, which would need a pinned position, and `--whole-prefixes` for patches.
- A stored directory of the stream. Until a restarted replica has read its stream, it refuses lists as not serving, and clients then avoid it for gets of that partition too.
- A client doesn't try another replica when one of release 0.5.0 refuses a list.
