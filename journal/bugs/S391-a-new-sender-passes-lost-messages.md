# S391: a feed that started just before a loss was accepted didn't restore the lost messages

**Found by** a reading of the code in an independent test, before marks were released.

**Cause.** A run's first write to a partition has no `previous`, because it trusts the group's offsets. If that write waited out the acceptance of a loss, it moved the mark past the lost messages. The feed then went back only to that mark.

**Options.** Checking the generation before each resend leaves the writes that are under way, and frozen senders. Asking the servers for marks at each start would make every start depend on them.

**Choice.** The marks of `ingest` name the generation that it knows, and don't count at a position of a later one. That number also counts losses that an earlier release accepted, which began no generation. So did an acceptance that was sent twice, and either disarmed the guard for good. From format 5 on, each generation records that number.

**Test.** `MarksTest.aSenderThatHasMissedALoss...`.
