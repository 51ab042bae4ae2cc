# S20: Spark's sink skipped a batch after a checkpoint's repair

**Found by** a tester, a model: report loading.md.

**How it showed.** The query read 200 rows, ended well, and saved none of 100 new keys.

**Cause.** The note `N-saved` named only the batch's number, which a repair gives to other rows.

**Fix.** A batch's first note holds a hash of the query's id and of Spark's `offsets/N`, and its writes' ids start with that.
Notes that no longer match are dropped, and the batch is written. If it adds or appends, the query stops and asks for `confirm`.

**Options.** Always stopping would be safe too, but puts can be repeated. Files' times don't survive a copy of the checkpoint.

**Cost.** A read of one small file, one more empty file and two more listings for each batch.

**Test.** `BatchNotesTest`.

**Rerun.** Its script no longer shows it, in one run without its variants.
