# O5: an existing Kafka can lose saved writes, and its clocks moved a cut

**Found by** a tester, a model, from the manual's own exceptions.

## The cut (fixed)

**How it showed.** One of three stock brokers had its clock 5 s slow for half a minute. A later push as of a time in the middle of that went
live, and hid 10 of 30 writes that were saved after its time.

**Cause.** Such a broker stamps records by its wall clock. The controller compared the clocks as they were at the push, and looked for
disorder near the cut. An error that began and ended far from the cut shows in neither.

**Fix.** Nothing can prove such a cut, so on an existing Kafka a dataset that has taken streamed writes refuses a push as of a time, an age or
its rewind, and names `tarn cut`. Checkpoints go on, since they are exact wherever their cut lies.

**Options.** Heartbeats could carry their server's wall clock as a witness. But a heartbeat is stamped at some unknown time after it is sent, no server may have
been up then, and the servers' clocks would need a vote of their own.

**Cost.** Such pushes need a cut. The changelog has the step.

**Test.** `ExistingKafkaIT.holdsTheLogAndAWeakenedSettingIsPutBack` expects the refusal. On stock brokers the same push is now refused, and one as of a cut hides nothing.

## Saved (refused unless accepted)

`OldDiskIT.anExistingKafkaLosesSavedRecords` shows stock brokers lose saved records once one returns on an old disk. It leads or votes, and the others
truncate on its word. That happens between brokers, before any of Tarn's processes is asked, and no setting or call of Kafka's can forbid it. Tarn would have to
keep each write a second time, on disks of its own in two regions, which is what its log nodes are. What it can do it does: it sets and restores the topics' settings, and a
replica that has applied a lost record halts and keeps it for an export.

Nor can Tarn always notice such a loss, and refuse. If no replica had read the records, the brokers hold just what they would had the write timed out at a leader
that then failed, and only the writer knows better. If those that had are down, the others see an ordinary change of leader with some peers silent. To refuse then
would stop all reads whenever a region is lost. Tarn's own log nodes know when a disk is in doubt ([O4](O4-answers-without-lost-records.md)), and stock brokers don't.

So the mode is refused unless the cluster file's `[kafka]` table has `may_lose_saved_writes = true`, and the loss is among what is not promised. The check is in the file's parser, which
every node and client goes through. Dropping the mode would strand the clusters that use it, and a warning in a log is read by nobody. `ClusterFileTest` has the refusal.

Release 0.3.0 refuses settings that it doesn't know, so each machine gets the new line together with the new release.

## An attempt to notice every loss

A reviewer held that replicas could notice the loss and halt. They do whenever a replica that has the lost records is up. What is left is the case in which all of those are down, or none had read the records.

`trials/wait-for-all-peers.patch` keeps a starting replica from the log until every peer has answered. With it, the expected failure in `LostRecordsTest` passes, and so does `ScenarioTest`.
But three other cases of `LostRecordsTest` fail, because a replica never serves. It was not kept, since it would pass the test and leave the bug:

- While a region is lost, a partition whose other replicas have restarted would serve no read.
- It doesn't help a replica that is running. That would have to stop at every change of leader until all peers answer, so a lost region would stop all streams.
- No replica can notice the loss of a write that none had read.

An exact fix must hold each acknowledgement until servers in two regions have the write on disk. That is a second log, and was not built. The bug stays open.

## Ended in 0.6.0

The mode is gone. [Only log nodes](../only-log-nodes.md) has the decision and the test of the move.
