# S48: a replay by ingest --id that was resumed later deleted live keys

**Found by** a tester, a model: one that tested the clients and connectors.

**How it showed.** A new group began with recent messages, stopped, and went on 7 minutes later. A tombstone counted again, and the row
after it was still a repeat.

**Cause.** [S35](S35-long-replay-with-ids.md)'s fix asked only once, at the start, whether the messages were old.

**Fix.** The group's note says where and when the replay began. A batch with a replayed message of over 5 minutes ago is held until 11 minutes
after that. This takes the place of the wait at the start, and a restart no longer begins it anew.

**Cost.** A new group whose backlog takes minutes can pause once, if the dataset has taken ids.

**Test.** `TopicFeedTest.aReplayThatIsResumedLateWritesNothingUntilAllIdsAreForgotten`, and S35's own.
