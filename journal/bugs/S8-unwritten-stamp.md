# S8: a node that couldn't write its stamp went on saving

**Found by** a tester, a model.

**How it showed.** With the stamp blocked, a node logged one error and saved for 20 s more. Its disk then lost those writes while
the other holder was away, and the log went on without them.

**Cause.** `Ticker` took a failed tick for harmless, so the inventory could be any amount behind.

**Fix.** The third failure in a row ends the process, as a failed sync does. One or two can come from a trim or a deletion. A stamp
whose write hangs is covered by [S13](S13-rollback.md): a starting holder no longer goes on while the other holders are away.

**Options.** Holding saves back would leave the node leading partitions that can't save. An exit fails over in 3 s.

**Cost.** A node whose disk has no inode left is down until it has one.

**Test.** `SavingIT.aNodeThatCantWriteItsStampEnds`, which failed before the fix. The tester's script needs writes to be
saved without a stamp, so it can't set up any more. A copy that demands that none is saved, and that none reads as absent, passes.
