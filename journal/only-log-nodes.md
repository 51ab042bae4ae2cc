# Only Tarn's log nodes hold the log

## The problem

Up to 0.5.0 a cluster could keep its log in the user's own Kafka. That mode broke the first promise: a stock broker that returns on an old disk makes the others drop saved writes, and Tarn can't always notice ([O5](bugs/O5-existing-kafka.md)).
`OldDiskIT.stockBrokersLoseSavedRecords` shows it, and stays as the control of the disk guard's tests. The mode also shortened the window of write ids ([W90](bugs/W90-clock-step-forgets-ids.md)), passed on flipped epochs
([H683](bugs/H683-flipped-epoch-stops-a-dataset.md)), kept no deadlines, took no push as of a time, and never reported a purge. Each had its own code beside the log nodes' rule.

## Options

| Option | Result |
|---|---|
| Keep it behind `may_lose_saved_writes` | That was 0.5.0. A setting is no fix |
| Have replicas wait for all peers | Tried in `trials/wait-for-all-peers.patch`. It stops reads while a region is lost, and misses a write that no replica had read |
| Hold each acknowledgement until servers in two regions have the write | That is a second log, which is what log nodes are |
| Remove the mode | Chosen. Users lose the reuse of their brokers. `tarn ingest` still reads them |

With it went the brokers' requirements, the steady heartbeats and the rule for gaps, the second fetch of a lone epoch, a second pacing target and the resolving of Kafka's properties.
The field `steady` stays in the stream's format, so that a handmade record with it is skipped by old and new replicas alike. No log node's stream has a sound one, so stored data reads as before.

## The move

A cluster file with `[kafka]` is refused, with the commands of the move. `trials/move-from-existing-kafka.py` runs 0.5.0 on three stock brokers with a push, writes, a write id, an erasure and a feed, and then follows those commands.
The rows were equal, the retried id counted once, the erased key stayed absent, and the feed went on at its next message. `MoveFromKafkaIT` restores that run's backup.

Two guesses were wrong:

- A second refusal went by a node's folder, for a user who swaps the table for log nodes. It never fired, since only log nodes keep a note of the members, and it was removed. Such a server meets a new, empty log, and the old brokers keep theirs.
- The first message advised `tarn restore FILE`, which the command didn't take. Running the advice showed that.
