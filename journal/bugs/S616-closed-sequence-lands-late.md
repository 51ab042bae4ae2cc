# S616: a closed sequence's write undid a later, saved one

**Found by** a tester, a model.

**How it showed.** The leading log node stood still for 1.4 s. A program closed a sequence, was told that its write's outcome was unknown, and wrote the key again. In 4 of 8 rounds the older value won.

**Cause.** A closed connection reports its writes at once, without waiting for their deadline. The write still lay in the leader's socket, and raced with the newer one.

**Fix.** That of [S615](S615-abandoned-write-lands-late.md). The leader puts off the older attempt if the newer write was first, and a closed connection makes no other.
Waiting for the deadline would have cured this case alone, and not a closed or killed client.

**Cost.** None beyond that of S615. It needs log nodes of 0.5.0.

**Test.** `AbandonedWritesIT.whatAClosedWriterLeftWithAPausedLeaderUndoesNothing`.
