# S1012: a layer whose topic the log has lost stays only on the servers (open)

**Found by** `trials/check/features.py calm --loss --seed 6104 --minutes .6 --rate .1`. Minutes after the loss was accepted, the run wiped all servers, and one dataset was never served again.

**Cause.** The lost period had taken the records of one of its layers. That was probably an erasure's rewrite, which had replaced a push that the log still had; the record doesn't prove it.
`tarn status` reports the fault, and replicas copy the layer from each other, but nothing writes it back to the log.

**Open.** No fix was tried. A rewrite could store the layer again.

**Test.** `AcceptedLossTest.aPushWhoseTopicWasLostOutlastsALaterLossOfAllServers`, which is expected to fail.
