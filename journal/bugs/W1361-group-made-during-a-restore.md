# W1361: a restore whose dataset joined a group served nothing, and woke the feeds

**Found by** a tester, a model.

**How it showed.** `tarn group create` ran while a restore loaded. The restore said that version 0 was served, and the feed's input then counted twice.

**Cause.** A member's push is sealed as held, and the command took that for served.

**Fix.** No group is made of a dataset with a restore's running push. A restore stops if the dataset's group has changed before that push began.

**Tests.** `OvertakenCommandsTest.noGroupIsMadeOfADatasetThatIsBeingRestored` and `SlowRestoreIT.itStopsIfItsDatasetJoinsAGroupOrIsMadeAnew`.

**Cost.** After a killed restore, abort its push before you create the group.
