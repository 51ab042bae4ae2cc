# W662: input that was cut short went live

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** A folder without its last part and its `_SUCCESS`, a CSV file that was cut in its last cell, and JSON Lines that were cut at a line were all served.

**Cause.** Only the files of one push were compared with each other.

**Fix.** A push's manifest records whether its parts had a marker, and whether its CSV files ended their lines. `InputEnds` holds the next push to that. Files under 4 KiB are exempt, since editors often leave the last line open.

**Still open.** Text that is cut at a line is byte for byte a whole file of fewer rows, so only the job's own count can tell. The same holds for a finished job's folder without its last part. A dataset could demand `--expect-rows`, but that would be a new setting, and would protect only jobs that can give the count already.

**Cost.** A job that stops writing its marker or its last line break needs one confirmation. Each text file is opened once more. The manifest has two new fields, which older programs ignore.

**Test.** Two cases of `InputEndsTest`. Each failed with the fix taken out. `textThatLacksItsLastLinesIsRefused` is expected to fail.
