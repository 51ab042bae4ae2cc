# Export, and the way back from a lost log

**Problem.** Export listed streamed keys from the log, and read them like any client. So it could lack a write that had just
been saved, held a partition's streamed keys on the heap, and did nothing once the log was gone, when it was needed most.

| Option | Result |
|---|---|
| Keep the log as the source, and add a second path for a lost log | Not built. The path for emergencies would be the one that is never run |
| Pages that resume from a key, on any replica | Not built. Stores are hash tables, and each replica has its own order |
| **A snapshot of one replica for each partition, in pages** | Chosen |

The log is asked only where the stream ends. Every replica is asked for its position, and the one that is read must reach the
highest of all those. Without the log, that picks the replica that has lost least. A halted replica answers too.

A scan can't move to another replica, so a partition's pages wait in a file until the last has come. That writes each row
twice, but a server that dies costs one partition and leaves no row twice in the export.

JSON doesn't say which branch of a union a value is in, so the runbook exports Avro. Parquet is refused by name: the library
that reads it here doesn't write it.

A new log gets a new cluster id, rather than taking over the servers' stores. Their offsets mean nothing in it, and with two
ids, old and new nodes can't mistake each other while one region goes on serving the old data.
