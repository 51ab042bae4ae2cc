# H9: with the controllers down the log's disks filled

**Found by** a tester, a model.

**How it showed.** No write was refused, two log nodes died of full disks, and they didn't start again. Nothing could be deleted.

**Cause.** Only a controller refused writes for lack of room.

**Fix.** A log node counts each append against its free space (`Room`). A leader refuses at half of the reserve at which controllers do,
and tells the writer why. A follower stops fetching at a quarter, but still hears of trims. The control log goes on to an eighth, so
that a dataset can be deleted.

**Options.** A ballast file would cost every node its space, and help only where another program has filled the disk. Ending the
process at the reserve would leave no log to delete a dataset with.

**Cost.** Up to 256 MiB of each disk holds no stream.

**Test.** `SavingIT.aNodeThatIsOutOfRoomNeitherTakesNorFetchesRecordsUntilItHasSomeAgain`, which failed before the fix.
The tester's script no longer shows it.
