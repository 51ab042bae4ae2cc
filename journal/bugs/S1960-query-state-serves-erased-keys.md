# S1960: a Spark query with state served an export's erased keys

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** A join or a window emitted the export's rows in a later batch, which had no export among its files.

**Cause.** The sink looked only at each batch's own files.

**Fix.** `ReadExports` notes in the checkpoint which datasets' exports the query has read. A query with state keeps the notes for good, and any other until its batch is saved.

**Cost.** Such a query reads those ledgers for every later batch. Exports that a query read under 0.6.0 aren't known.

**Test.** `SparkExportsIT.aQueryRemembersAnExportForAsLongAsItMaySendItsRows`.

**On real processes.** Its script no longer shows it in either of the modes that had. The control wasn't rerun.
