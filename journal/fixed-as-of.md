# A push names a fixed time or a cut

## The problem

A push hides every streamed write from before its as-of time. Release 0.5.0 had four ways to give that time without knowing it: `now`, an age, a dataset's rewind, and, for
patches and pushes over them, nothing at all. Each moves with the push while the data stays as old, so a late job or a retry hid saved writes.

The fix of [S610](bugs/S610-as-of-now-hides-writes.md) guessed the data's age from its files' times, and searched the stream for later writes. That took 445 lines, up to 500,000 records, the
read right, and a wait of up to 90 s for rival pushes. Testers broke it again and again ([S885](bugs/S885-as-of-now-after-a-newer-push.md)), and one case could never be closed: a fresh copy of
old files has the bytes and times of a correct input. [S1502](bugs/S1502-age-hides-writes.md) then showed that an age did the same without even printing a count.

## Options

| Option | Result |
|---|---|
| Stop at every hidden write that the rows aren't seen to have | [Built for 0.5.0](trials/S610-stop-unless-the-rows-show-the-writes.patch). Correct pushes in 16 test classes needed a standing confirmation, which also lifted the check that worked |
| Remove only `now` | `--as-of 0s` is the same push |
| **Remove all moments that move** | Chosen. A scheduler knows its run's date, and a job on a live source can take a cut |

The controllers refuse the removed forms, so no client keeps them. Only a restore may still ask for the stream's end.

## Decisions within it

**One check of file times stays.** Users will type `--as-of "$(date)"`. Data can't be complete up to a time after it was written, so the command refuses a time that is over a second later than its newest file. That needs no scan.
It applies only where something can be hidden, and not to the served version's own time. Without that exception, a standing file of corrections could not name the night that it corrects.
A cut is exempt, since it is the way to replace all writes on purpose. A `--batch` export states its own time, so it is checked against a cut too. A fresh copy with a false time still passes, which is the limit that Tarn believes `--as-of`.

**An undated full push counts as of its start, but only for patches.** The plan was to store its start as its as-of time, and let the rule that times never go back decide everything. Reading the users of that field showed two faults:

- The start is an upper bound of the data's age, and two readers take the as-of time for a lower bound. `ingest` would believe that the rows have all deletes that a topic compacted away until then. A `--batch` export would advise that time for its next push.
- The first dated push after an undated load would be refused if its midnight lay before that load. The only way on would be a later time, which drops late events.

So the as-of time stays as it was, and `begun_ms`, which 0.5.0 already stored, bounds patches. A refused patch has a safe way on: repeat the full push with its true time. A cut is compared by offsets, so it still needs no clock.
The price is that a late full push with a time can replace an undated one. It hides no write or patch, and a rollback undoes it.

**Spark's `TarnPush.begin` takes a write's options, `asOf` among them.** It was documented as a cut, but it was `now` by another name, and the example used it on files. Only the deleted scan had protected that example. `TarnPush.cut` takes a cut in so many words. A first try took an `AsOf`, which no job can pass, since the connector's jar relocates that class. The old overload with `PushOptions` had the same fault.

**A stored rewind is ignored.** Logs of formats 1 to 3 hold commands, so the fold still heeds it there. It also held checkpoints back. Keeping that would have left a setting that nobody can see or remove, so a dataset whose data lags by over half its checkpoint age must raise that age.

## Costs

A job must pass its date. A patch always needs `--as-of`. `now` went on while a partition's last copy could prove its end, and `tarn cut` doesn't, so during such an outage only a time or an earlier cut works. The present time gets the same proof, and replaces all writes but those within the clocks' error. A cut from that proof was not built: the controller proves an end by means of the push's own topic, which a cut lacks.

Some 80 files of tests and benchmarks used `now` or an age. They now take an unpinned cut just before the push, which hides the same writes and holds no checkpoint back.
