# H87: a repeated commit failed, and aborted its push

**Found by** a tester, a model, as a lead.

**How it showed.** On a dataset with ordered deletes, `PushJob.commit` after a seal failed with "another manifest", and then gave
the push up. On other datasets a repeat is harmless.

**Cause.** Each seal had the servers carry the deletes again, under new attempts.

**Fix.** The job keeps the seal that it has made, and sends that again. That costs nothing.

**Test.** `RepeatedCommitTest`, which failed before.
