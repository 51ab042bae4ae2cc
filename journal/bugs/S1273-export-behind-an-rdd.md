# S1273: Spark brought erased keys back from an export behind an RDD

**Found by** a reviewer of the manual, a model.

**Cause.** Only the plan's file relations were searched for exports.

**Fix.** The search follows an RDD's lineage to Spark's and Hadoop's file scans. After `checkpoint()` no lineage is left.

**Cost.** The driver opens the start of those files too.

**Test.** `SparkExportsIT.aQueryAndACachedJobStopAtAKeyThatWasErasedSinceTheExport`.

**Open.** An export behind a checkpoint still brings erased keys back, and `SparkExportsIT.aJobStopsAtAnErasedKeyOfAnExportBehindACheckpoint` is expected to fail.
`trials/S1273-unknown-lineage.patch` took such rows for any export's, and stopped that case. It was undone, because a tester's correct job was then refused for a key that an unrelated dataset had erased, which is usual where datasets share their keys.
Stopping only if the Spark application has read an export at all was not tried.

A tester, a model, found that the first fix missed `wholeTextFiles` and `binaryFiles`. Their splits are now searched too, and the test has the former.

## A limit since 0.6.0, with a safer default

The rest is a [limit](../limits.md). `tarn erase` now lists the other datasets whose keys or prefixes have the erased columns, and erases nothing until it gets `--also` or `--only`.

| Option | Verdict |
|---|---|
| Erase in all of them by default | No. Two datasets with the key `id` may hold members and items, and an erasure can't be undone |
| Have each of them named, as erased or as left alone | No. With many datasets of the key `id`, every new one would stop a scheduled erasure |
| Refuse over HTTP too | No. Nobody is there to choose, so a service's erasure would fail and leave the key everywhere. The answer lists them as `same_key_in`, and Python warns |

A dataset without a schema can't spell a key. If its key and placement are the same, it gets the first dataset's spelling, as when it takes a ledger over. That case matters, since a copy's dataset is often made before its first push.
Tests: `SameKeysIT`, and `test_an_erased_key_takes_no_more_writes` for HTTP and Python.
