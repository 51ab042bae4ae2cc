# W552: a key that was erased long before a loss showed for 2 s after its acceptance

The independent check (by a model) found it. The trim had passed the erasure's first copy in the stream, and the log had lost the later copy. Rebuilt replicas served until the controller had copied the ledger again.

Replicas now answer from no version while the dataset awaits that copy. This also covers erasures among the lost records, which the guide used to excuse. The price is that such a dataset's reads wait for that copy.
`AcceptedLossTest` stalls the ledger, and failed without the fix.
