# H4: running nodes lost a log whose nodes had all been replaced

**Found by** a tester, a model.

**How it showed.** After each region's log node was replaced by the runbook, pushes failed, and a gateway that had not written yet
saved nothing.

**Cause.** New Kafka clients, the clock's witnesses and the proofs of ends all used the log nodes of the file that the process
started with.

**Fix.** The record of the members has each log node's host and port, and `LogNodes` follows it in controllers, servers, clients,
log nodes and the status page. An earlier release's fold keeps those fields as unknown ones, so no gate is needed. A node that the
process's own file names keeps the file's address, which may be a proxy's.

**Options.** Reading the file again would miss applications, and a file can be wrong.

**Cost.** An idle producer asks for metadata every 30 s, not every 5 minutes.

**Test.** `LostDuringChangeIT`, `LogNodesTest`. The tester's script no longer shows it.

**Without the fix.** With Kafka's clients kept to their file's nodes, `LostDuringChangeIT` failed at a write after the last old node had gone.

**Spark tasks and exports.** A task now gets the members that its driver knows. `tarn export` had the same mistake where it asks the log for a stream's ends, and that line has no test.
`SparkWriteIT.tasksFindTheLogThoughTheClusterFileNamesOnlyRetiredLogNodes` has the first. A client that hears nothing during the change was fixed earlier, by `Bootstraps`, and `StuckClientsTest` has it.
