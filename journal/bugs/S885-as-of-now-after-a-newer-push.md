# S885: `--as-of now` undid a write that was newer than its file, if another push came between

**Found by** a tester, a model, who tried to break the fix of [S610](S610-as-of-now-hides-writes.md).

**Cause.** The search began at the served push's cut.

**Fix.** It begins at the stream's trim.

That left writes which are trimmed below the served cut, and patches from after the file. Comparing the file's time with their as-of times would refuse every repeat of a push as of now.
So such a push records its input's time in its manifest, erring early. A full push stops if it would drop a patch whose input is newer than its own, or if the served push's input is newer and the stream is trimmed.
A push without that record is as new as its as-of time.

A patch reads the keys of the served patches that are newer than its input, and stops if it has one of them. Separate jobs that patch different keys still pass.
It also stops over a full push of newer data, which speaks of every key.

**Cost.** The command may read more, up to the same limit. A patch also reads newer patches from the log, and stops if their keys' hashes don't fit its heap. The manifest has a new field, which older programs ignore.

**Test.** `OvertakenInputIT`. Its cases of a patch and of a trim failed before.

The tests of the latest fix fail at `890358b6`, which lacks it.

## Without a time, over a cut, and beside a held push

A tester, a model, found that an old patch still passed in those three cases. `journal/trials/bugs/S885-old-patch.py` showed all three at `1e314740`.

**Cause.** A push without `--as-of` was neither checked nor dated. A full push as of a cut was taken for one of unknown age. And only served pushes were looked at.

**Fix.** A push without a time records its input's time, and is checked like one as of `now`. That goes for a full push that would drop a newer patch too. Every push without such a record is as new as its as-of time or, if it gave none, its start.
Running pushes that may be served first count like served ones. Only a sealed push shows its input's time and its keys, so the command waits for a rival that began after its input was written and is still being written.

**Cost.** That wait lasts up to 90 s, and then the push is refused.
A full push without a time takes heartbeats only if its clock is over 5 s from the log's time at its start, so its date can be wrong by that much.

**Test.** `OvertakenInputIT.norIfNeitherGivesATime`, `norOfAFullPushAsOfACut`, `norOfAPushThatIsHeld` and `itWaitsForAPushThatIsStillBeingWritten`.

A tester, a model, broke that fix. The refusal advised a time with which the old patch was served, and now advises running the job again. And a wrong clock misdated a push without a time (`norOfAFullPushWithoutATimeFromAMachineWhoseClockIsSlow`).

**What is believed.** A patch that names its time lies over a full push that named none. That push's file shows only that its data is no newer, so refusing would stop a correct hourly job after each night.

**Open.** A patch without a time still lies over a newer full push. Refusing it was built, and a tester showed that this stopped a standing file of corrections that is patched on after each night.
The two have the same files, times and commands, so the refusal was taken out: `heedsFullPushes` is the one condition. `anOldPatchWithoutATimeReplacesNoRowOfANewerFullPush` is expected to fail,
and `aStandingFileOfCorrectionsLiesOverEachNight` shows the use that it would break. Only a new way for a job to say which it means could pass both.

## The end

[Every patch names its time](../fixed-as-of.md), and so does every push over patches. A standing file names the night that it corrects. `AsOfIT` replaces `OvertakenInputIT`, and
its `anOldPatchReplacesNoRowOfANewerFullPushThatGaveNoTime` the expected failure.
