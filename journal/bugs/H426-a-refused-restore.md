# H426: a restore that failed left the feeds waiting

**Found by** a model, which admitted it in release 0.4.0.

**Cause.** The restore paused and rewound the feeds before it had read the backup, or asked for room.

**Fix.** All that needs no cut now comes first, for all members of a group: it tries the admin right, refuses a canary, reads the whole backup, and begins and aborts a push of its size.

**Open.** A restore that is killed or fails while it loads still leaves the feeds waiting until it is run again. The rewind replaces the marks that the served rows have, so an undo would have to save those first. That was not tried.

**Cost.** A restore over feeds leaves one aborted push in the dataset's list.

**Test.** `AwkwardRestoresIT.aBackupThatIsCutShortOrHasNoRoomLeavesTheFeedsRunning`, in which the room is that for running pushes. `OpenLoadsIT.feedsGoOnAfterAKilledRestore` is expected to fail.

The first test fails at `890358b6` for the room. A backup that was cut short was refused in time there too.
