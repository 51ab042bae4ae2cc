# W662: input that was cut short went live

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** A folder without its last part and its `_SUCCESS`, a CSV file that was cut in its last cell, and JSON Lines that were cut at a line were all served.

**Cause.** Only the files of one push were compared with each other.

**Fix.** A push's manifest records whether its parts had a marker, and whether its CSV files ended their lines. `InputEnds` holds the next push to that. Files under 4 KiB are exempt, since editors often leave the last line open.

The manifest also records how many numbered parts a full push had. The next one stops if it has fewer, since a lost last part leaves no hole and the marker stays. It passes if it gives `--expect-rows`, if a marker lists its parts,
if its largest part is over a quarter larger, as when rows are dealt out anew, or if the job's count has changed within the last 30 pushes. Names that state their count were checked already.

**Still open.** Text that is cut at a line is byte for byte a whole file of fewer rows, and a folder without its last part is a whole folder of a smaller job. Any rule on the input and the earlier pushes must
treat both alike, and must let a table shrink. So what remains is cut text that keeps half its keys, and a lost last part in a first push, a patch, or a job whose parts vary.
Only the job's own count can tell. Demanding `--expect-rows` of every push would refuse each job that can't give it.

**Cost.** A job that stops writing its marker or its last line break, or writes fewer parts than it always has, needs one confirmation. Each text file is opened once more. The manifest has five new fields, which older programs ignore.

**Test.** `InputEndsTest`. `textThatLacksItsLastLinesIsRefused` is expected to fail, and so is `UnfinishedFolderTest.refusesAFolderThatLacksItsLastPart`, which has no earlier push.

## A safer default, and a limit

Parts that don't name their total now need a marker or `--expect-rows` in every push and patch, and no longer only after a push that had a marker. A copy that stops early often lacks the marker, though a tool that copies in the order of names brings `_SUCCESS` first.
A job that writes none gives its count, or the standing `--confirm=no-marker`.

The rest is a limit. A required count would be taken with `wc -l` from the cut file. `AsOfIT.onlyTheJobsCountShowsThatTextOrAMarkedFolderLacksItsEnd` replaces both expected failures, and
`numberedPartsNeedAMarkerOrACountInAFirstPushAndInAPatch` tests the default.

## A dataset demands the count

Once a push has given its count, later pushes and patches stop at `no-count` without one. `CountedJobs` hands that on through manifests, and a backup carries it. A job that has never given one is still
unprotected. The test is `AsOfIT.onceAJobHasGivenItsCountLaterPushesNeedOne`.

A folder's `_temporary` was also excused by any `_SUCCESS`, though a job that appends leaves the last one's in place. It now stops the push unless it is empty. The test is
`UnfinishedFolderTest.namedPartitionsAreCheckedAsTheirJobsFolderIs`.
