# W45: Feast missed its own write through a second FeatureStore

**Found by** a tester, a model: one that tested the clients and connectors of 25da43d9.

**How it showed.** 11 and 15 of 200 reads gave the value before.

**Cause.** The recent writes' sessions belonged to one online store, and each `FeatureStore` makes its own.

**Fix.** A process has one client and one set of recent sessions for each cluster.

**Options.** Python can't join two tokens, so the writers must share a session.

**Cost.** That client lasts as long as the process.

**Test.** `test_feast_writes.py`.

**Rerun.** Its script no longer shows it, in one run without its variants.
