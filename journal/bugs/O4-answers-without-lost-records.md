# O4: after a loss, a replica answered without the lost records

**Found by** a reviewer, a model, in the manual's own list of what isn't promised.

**How it showed.** All log disks were restored from a snapshot while the only server that had read a later write was down. After
`log override` the other servers gave 39 answers without that write, with lags of about a second.

**Cause.** To a replica that never had the records the log looks whole. It sees what it sees after any change of the log's leader: a later
epoch, and silent peers. So servers alone can't fix it.

**Fix.** The log nodes stop vouching (`LossFence`). After a possible loss a stream's partition takes no record, heartbeats included, and proves no end.
A running replica's lag then grows from before the loss, and one that starts doesn't serve. A partition goes on once all its replicas have answered
and none has more than the log, or at `accept-loss`, whose first heartbeat is marked and let in.

A loss is possible after an override, or when a server or controller has read more than any copy has (`LossWatch`). The control log grows every second, so that
also dates disks that were all rolled back together. The nodes share only the time of it, and keep that in their stamps. A record with a later time shows any
node that the partition was released.

**Options.** A mark in the control state would come too late, as the control log may be down with the streams, and `trust-this-disk` tells no controller.
Servers that froze their own lag would each learn of the doubt a moment after the log went on.

**What has no fix.** If the log's disks in all regions are rolled back while every server and controller that saw more is down, all that is at hand is as after a
plain restart. The streams are held only from when one of those returns. An existing Kafka holds nothing back ([O5](O5-existing-kafka.md)).

**Cost.** After an override, writes wait a second or two if all servers are up. With a region gone, each streamed dataset waits for its own `accept-loss`,
though it may have lost nothing. A starting log node asks the other log nodes once more, and every server and controller until it has answered. The stamp, three
reports and the heartbeat have new fields.

**Test.** `LossFenceTest`, which fails with the fence switched off, and `WitnessIT.aReplicaThatNeverHadTheLostWritesDoesNotAnswerWithoutThem`. In the run above
no such answer is given now, and no write is acknowledged before `accept-loss`. `LateWitnessIT` has a loss that no override announces.

**During an upgrade.** By the code, a controller of 0.2.0 records an acceptance without its heartbeat, so a stream that waits for a server stays held.
That gives no wrong answer, and the command can be repeated. A log that went on at the record alone would let in writers that haven't heard of it.
