# S930: a closed Java client's write lands on top of a later one

**Found by** a tester, a model.

**How it showed.** A client's link stalled for 2.5 s with an attempt in it. The client was closed, another client wrote the key, and the older value then landed on top.

**Cause.** A Java client's attempts had no stamp ([S615](S615-abandoned-write-lands-late.md)), and `close` returned after 1 s without waiting for them. Release 0.4.0 has it too.

**Fix.** `close` keeps the producer open until each write is answered or past its deadline, and closes the client's sequences in the same way. That is exact, and needs no stamp.

For a client that is killed, every writer's attempts now carry a stamp. A client that has been put off twice in 10 s asks for a grace of about one round trip, and the leader lets such an attempt pass if it is prompt.
So nobody waits for a Java client once it has a grace, and an attempt that lay in a stalled link or a paused leader is still judged exactly. A client that has met no other writer at a key for 10 minutes is always judged exactly.

**What remains.** A client that shares keys is killed, another writer begins a write of one of its keys after that, and this write reaches the leader before the dead client's last attempt, though that is on time. The older write then wins.

**Why no leader can close that.** Let a far client send a put of a key that a near client changes all the time, so that some near write B is appended during the flight of every attempt. Compare two runs. In one the far client lives. In the other it
is killed just after sending, and B is begun after that. The leader has received the same bytes in both when the attempt arrives, so it must do the same in both:

| The leader | The result |
|---|---|
| Appends the attempt | In the second run it undoes B |
| Always puts it off | In the first run the far client never saves, which breaks promise 53 |
| Holds near writes back during a flight | Healthy regions wait for a slow one, which failed `slow-region` and `link-cut`. `trials/stamps-for-java-clients.patch` has that attempt |
| Confirms the put but drops it, as if it had come just before B | That is right only if B replaces the whole row and counts. After a `set`, an addition or an append, a saved put is lost |
| Drops what comes from a closed connection | The close travels behind the attempt, and never comes if the machine has died |

A reviewer noted that this holds only if no near writer may wait. That is so: the third choice is exact, and was built, but it failed two fault tests of promises that Tarn also makes. As a setting it would leave the default as it is.

A fold that put the older write in before B would take back a prefix of the log that readers have seen, which breaks promises 2 and 19.

**Cost.** `close` takes up to 15 s if the log doesn't answer, and the writes are tried for that long. A Java client that is new or was idle can be put off once by a log node to learn its time, and twice in 10 minutes on shared keys. Each costs a round trip, and Kafka's producer logs a warning for it.

**Tests.** `AbandonedWritesIT.closingWaitsForTheAnswerAndNoLonger` and `whatAClosedWriterLeftWithAPausedLeaderUndoesNothing`, which both failed before. What remains is a stated limit, which `AttemptsTest.onBusyKeysAKilledClientsLastAttemptPassesANewerWriteOnlyWhileItIsPrompt` tests.
