# Sending writes again, in order

Kafka's producer gives up on a batch after 15 s, and goes on with the next. If the log comes back just then, a key has its
later writes and lacks the earlier ones. Ids then make things worse: a second `tarn write --id` applies only the missing
writes, after the others. We found it by reading the producer's timeouts, and `WriteRerunIT` provokes it.

| Option | Why not, or why |
|---|---|
| One write of a key in flight | A hot key would take a round trip for each row |
| Each write names the id before it, and replicas check | A new format, and a rule for every replica, to mend a fault of one writer |
| A window on the log's clock that closes before the producer gives up | `tarn ingest` did this. It allows one request at a time, and misses a batch that a broker refuses at once |
| Abort the client's producer at any failure | One partition's timeout would put every caller of a gateway in doubt |
| **A producer of the writer's own, aborted at its first failure** | It needs no clock, and keeps many requests in flight |

The abort runs in the failed record's callback. That is the producer's own thread, so it sends nothing in between. A batch
that the client refuses before the log sees it stops the sequence too, since each batch must be the next in number.

## Spark's retried batches

Spark computes a batch again with the same rows, but after a shuffle in other tasks and another order.

| A write's id | Why not, or why |
|---|---|
| Batch, task and place in the task | Another row then has the id: one counts twice, and one never |
| Batch, key and place among the key's rows | The same, within a key |
| Batch and a hash of the encoded write | A push that adds a column between two attempts changes the encoding |
| **Batch, a hash of Spark's row, and the number of equal rows before it** | It needs equal rows in one task, and so a shuffle by key |

Ids last ten minutes. An attempt's writes count for only four, and the driver notes that span in the checkpoint first. So an
attempt is either recent enough for its ids, or long over, and can be read back from the log. No restart has to wait.
