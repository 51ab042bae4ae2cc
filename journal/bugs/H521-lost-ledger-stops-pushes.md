# H521: a loss that took the whole ledger stopped erasures and pushes

An independent tester (a model) put back a log's disk from before a dataset's first erasure, and followed the runbook. The rescued control state named a ledger whose topic the log lacked,
and nothing created it again. The erased key was served, `tarn erase` timed out, and every push failed.

Creating the topic whenever it is missing would let a topic that was deleted by mistake bring erased keys back with the next push. So the controller replaces it only while it mends a loss
that an operator has accepted, and logs that the erasures must be repeated. `AcceptedLossTest` has the case.
