# W903: connections to one gateway still count one deletion twice

**Found by** a tester, a model.

**How it showed.** Of 1,000 keys in overlapping pipelines of 16 connections, 4 to 11 gave 1 twice. On 0.4.0 it was 75 to 119.

**Cause.** A run that has lost its claim five times takes its counts as they are.

**Fix.** A run that has lost three times takes a turn at its keys, in which nobody else can claim them. A key also stays claimed until its write is sent, and a run whose rivals' claims may have been forgotten reads again.

**Cost.** Runs that keep counting the same keys go one after another, at one read each.

**Test.** `RedisCountsTest.norDoManyPipelinesThatKeepMeetingAtKeys`, which counted 82 deletions of 66 keys before.
