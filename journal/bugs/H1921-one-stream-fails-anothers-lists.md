# H1921: one dataset's stream made another's lists fail, even after it was deleted

**Found by** a tester, a model, on release 0.6.0, with `changes/stream_of_another_dataset_stops_lists.py`.

**How it showed.** A loud dataset nearly filled the heap's share for streamed keys. All lists of a small one then got `TOO_LARGE`, and still did 40 s after the
loud one was deleted.

**Cause.** Whichever directory asked last was dropped, and only a trim of its own stream made it again.

**Fix.** `PrefixHeap` drops the largest directory of the dataset that has the most. Every 5 s a replica asks whether all that its dataset has dropped would fit again, and
if so reads its stream anew. Asking for one directory alone was ruled out, since a dataset that is too large would then make and drop its directories in turn for ever.

**Test.** `PrefixDirectoriesTest.theLargestDatasetGivesWayAndFitsAgainOnceTheOtherHasGone` has both rules. It was not seen to fail, since it doesn't compile against the
old classes. Only the real processes below show that the replica asks.

**Cost.** A dataset's lists can now be refused because another has grown, if it is the largest. A directory that is made again reads its partition's stream.

**On real processes** the script showed the bug before the fix. After it, the script and its control passed. So did `trials/bugs/H1921-largest-dataset-lists-again.py`, in
which the dataset that was dropped outlives the other.
