# W551, W553 and W554: wrong answers after an accepted loss (open)

The [independent check](../independent-check.md) found all three. They look like one kind: the rescued control state names a layer or a trim, and the log has lost the records that were appended to go with it.
The causes below come from reading the code and the records, and none is proved.

- **W551.** `ingest --add` counted its last batch before the loss twice. The note of the marks at the trim was probably lost, so the table was partial, and took each source's next write. The consumer group's
  offsets had gone back too, since they were in the same log. `AcceptedLossTest` has an expected failure for the partial table alone.
- **W553.** The loss reached back to the end of a restore, and `ingest` then counted all of the backup's messages again. The restored marks were probably lost while the restored rows stayed. It has no test in the suite.
- **W554.** One read of a key whose erasure was lost gave the row beneath its patch. The patches had probably been merged without that row. It has no test in the suite.

A cure for the first two must keep marks wherever the rows that they describe are kept, or stop a feed whose marks may be lost until an operator says where it goes on.
`trials/check/features.py --loss` showed one or two of them in each of its two runs.
