# H220: a sound base was taken for damaged when its source changed

**Found by** a tester, a model, once, amid kills and wipes: "The block at offset N is out of order". The base was deleted and copied again, and no answer was wrong.

**Likely cause,** from reading the code. A replica that turned to the log read its base's position twice: to open the cursor, and as the offset that the blocks would continue. A job of
the earlier source could append in between, and the first block then lay before that offset. Turns at the log make such a change of source common.

**Cure.** The position is read once. Blocks that come too late are then refused as a conflict, and the puller starts again from where the base is.

**Test.** `RebuildTest.blocksThatAPeerBringsAsTheLogIsOpenedAreNoDamage` runs the peer's job while the cursor is opened, which the simulation never does.
