# S616: a closed sequence's write undid a later, saved one

**Found by** a tester, a model.

**How it showed.** The leading log node stood still for 1.4 s. A program closed a sequence, was told that its write's outcome was unknown, and wrote the key again. In 4 of 8 rounds the older value won.

**Cause.** A closed connection reports its writes at once, without waiting for their deadline. The write still lay in the leader's socket, and raced with the newer one.

**Fix.** A closed sequence reports an unanswered write only once its deadline has passed, and the client holds its keys until then. Stamping the sequence's attempts, as in [S615](S615-abandoned-write-lands-late.md), slowed all writers of busy keys.

**Cost.** Those keys are blocked for up to 15 s ([H931](H931-closed-sequence-blocks-its-keys.md)).

**Test.** `AbandonedWritesIT.aClosedSequenceReportsItsWriteOnlyOnceThatCantLand`.
