# S1012: a layer whose topic the log has lost stays only on the servers

**Found by** `lab/check/features.py calm --loss --seed 6104 --minutes .6 --rate .1`. Minutes after the loss was accepted, the run wiped all servers, and one dataset was never served again.

**Cause.** The lost period had taken the records of one of its layers. That was probably an erasure's rewrite, which had replaced a push that the log still had; the record doesn't prove it.
`tarn status` reports the fault, and replicas copy the layer from each other, but nothing writes it back to the log.

**Fix.** The audit names the pushes whose topics lack records, and the janitor begins a rewrite of each, which leaves no row out. That covers pushes, patches, checkpoints, a restore's second layer and earlier rewrites.
The first attempt lost a restore's second layer, which replicas looked up by its original id. The tests found that before it landed.

**Test.** `AcceptedLossTest.aPushWhoseTopicWasLostOutlastsALaterLossOfAllServers`, which was expected to fail, `WriteBackTest` and `PatchDeletesTest.itsDeletesAreWrittenBackWithIt`. The run on real processes was not repeated.

**Cost.** Fields in control format 5. A layer that no server has either is tried again every minute or so.
