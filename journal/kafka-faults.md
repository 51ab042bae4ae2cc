# Known faults of Kafka 4.4.0

## The problem

A reviewer, a model, read the fixes that Kafka has made since 4.4.0, and listed those that Tarn's promises rest on. One erased records on real
processes: [S67](bugs/S67-error-at-start-erases-segments.md). The others had only been read. Each was checked against the source of 4.4.0 and Kafka's fix.

| Fault | Can Tarn meet it? | What was done |
|---|---|---|
| KAFKA-21753. After a truncation of the metadata log, the quorum's client looks for changes of the voters only past the log's old end | Yes. A leader that was cut off has uncommitted records, and the next one may change the voters at those offsets. The node then counts votes by the old set | The client's read position is taken back after each truncation |
| KAFKA-21234. A read of committed metadata that is longer than the 8 MiB buffer runs on past the committed end | Yes, at a start with that much log after the last snapshot. Notes and the stamp would take those records for committed | Such a read is cut to 8 MiB, which Kafka reads in one step. It asks again for the rest |
| KAFKA-21657. A node without a vote polls without waiting once a timeout has passed that only voters act on | Yes, on each such node while no voter answers | Such a node waits up to 10 ms for its next message |
| KAFKA-21317. A search by time gives up at a segment whose match is trimmed | `TimeSearch` takes the answer as a guess, and checks it against the records. `StrandedIds` believed it | `StrandedIds` went with the fix of [W90](bugs/W90-clock-step-forgets-ids.md) |
| KAFKA-20864. With `incremental` buffers, an append that finds no memory can close a batch that another thread has just opened, and retry past its time | No. Only its `Appender`'s thread sends to such a producer, so no batch is opened meanwhile. A batch that is closed early is still sent | Nothing |

The other changes to the `incremental` buffers since 4.4.0 add compression, save one needless chunk, or rearrange the code. None mends a loss or a wrong order.

## Options

Kafka 4.4.1 isn't released, and its candidate lacks the first fix. Ending the node after each truncation of its metadata would also cure the first fault, but
would turn a short cut of the quorum's leader into a restart. Polling the read position from another thread would race with the client.

`GuardedQuorum` instead wraps the client's log and its queue, between their making and the client's start. The wrappers run on the client's own thread.
`GuardedQuorumTest` drives Kafka's real client, and its three cases fail without them.
