# W1363: a server that had missed a restore counted resent messages twice

**Found by** a tester, a model.

**How it showed.** A region was paused during a restore. When it woke, it answered with a sum that no version ever had.

**Cause.** The restore retires the earlier versions before it wakes the feeds. But a server could read the stream before it had the control state, and so laid the resent messages over a retired version.

**Fix.** A replica that reads the log waits for the control state at the restore's marks, and at a write of a feed that it knows as paused. It already waited so at an unknown schema.
A replica that follows a peer takes no chunk while the peer knows of more steps of restores than it does.

**Test.** `MissedRestoreTest`, with and without peers.

**Cost.** The control state and each reply of the stream feed have one more number. A replica that can't get the control state falls behind at a restore, with an honest lag. Each marked write costs a look at its feed.
