# S1360: a restore discarded writes from after its start (partly open)

**Found by** a tester, a model.

**How it showed.** Writers that started just after `tarn restore` lost their first seconds of saved writes. A dataset that was empty at the start lost them without `--confirm`.

**Cause.** The push took its cut only after the whole backup had been read, since the feeds' marks and the write ids must be in the stream by then. The need for `--confirm` was judged only before that.

**Fix.** The command takes a cut before it reads the backup. `WritesSinceStart` then reads the stream between that cut and the push's. If it finds writes, and none would count twice on top of the backup, the push begins again at the first cut.
Without `--confirm`, the restore stops if it would discard anything that came meanwhile.

**What stays open.** If a feed that goes back wrote in that time, or a write that the backup has was retried, the late cut stays, and the other writes of that time are discarded. An input of `tarn write` that adds or appends is such a feed, even without a name. The command prints the period.
One cut can't hide the feed's writes and keep the others, and sending the others again would put them after newer writes.
The late cut also stays if a push or a checkpoint has passed the start. By a tester's reading, a patch that is served while the backup is read can be dropped without a note.

**The attempt.** [A patch](../trials/restore-holds-feeds.patch) begins a placeholder push at the restore's start. Feeds and checkpoints wait while that runs, and the marks stay, so feeds go on if the restore is refused or dies.
The cut then lies just past each partition's last write of a feed, and the patch adds the missing note. `RestoreIT`, `AwkwardRestoresIT` and its own form of `SlowRestoreIT` passed with it, including the write beside a feed.
It did not fail, but it is not landed. It changes when every kind of feed may send, and there was no time for the linters, the other tests of restores and feeds, or a tester.
It would also leave a smaller fault, since an input of `tarn write` that is already sending doesn't stop, and a running `ingest` takes a moment to.

A second tester, a model, found two faults in the first fix. It compared ids without their labels, so a labelled retry counted twice. And it discarded an unnamed input without a word. Both are mended.

**Tests.** `SlowRestoreIT`, whose `otherWritesCountThoughAFeedWroteToo` is expected to fail.

**Cost.** A restore appends one more heartbeat to each partition, and reads the writes since its start. If some have ids, it reads the backup once more.
