# S618: `write --feed` called a file finished that was truncated while it was sent

**Found.** A testing model found it in release 0.4.0, with `write_sends_a_changed_file.py`. It exited with 0 after 3% of the rows, and the rerun was refused.

**Cause.** The file was compared with its listing only before it was read for the second time.

**Fix.** `tarn write` compares the size and time of a batch's files before it sends the batch, so that no other row takes a mark, and those of all files at the end. The input stays unfinished, and a rerun completes it.

**Test.** `ResumedFeedsIT.aFileThatChangesWhileItIsSentIsFinishedByARerun`.

**Cost.** Two `stat` calls for each batch of 2,000 rows.
