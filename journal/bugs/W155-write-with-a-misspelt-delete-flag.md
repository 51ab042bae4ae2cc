# W155: `tarn write` takes a misspelt `--delete-if` (open)

**Found by** the independent test that found W281, the same fault in a patch. It has no test yet.

**Cause.** `RowWrites.deletes` treats a missing flag as false, because a JSON row may leave it out. Usually the real flag is then refused as an unknown field. If the
dataset stores that column, nothing is refused, and the row is written instead of deleted.

**Cure, not built.** Share `DeleteFlag`'s check: refuse an input whose declared columns lack the name, before anything is sent. JSON declares none, and `write` sends as it reads, so
there it can only fail at the end, if no row had the flag. Check `ingest` and Spark's sink for the same fault.
