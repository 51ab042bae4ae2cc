# S72: checkpoints evicted the way back, and outdated a running job's cut

**Found by** a tester, a model, who used release 0.3.0 as a recommendations team would.

**How it showed.** On a dataset that is pushed less often than it is checkpointed, `rollback` was refused. So was a push with a cut from before a long training run.

**Cause.** A checkpoint was a version like any other, so it counted toward `--keep`. And nothing in the cluster knew of a cut that had been taken.

**Fix.** From format 4 on:

- A push and its checkpoints count as one kept version. The newest stays, and so does the one that it has just replaced, for the swap.
- The earlier push would then keep the stream from its cut for good. So once it is a checkpoint age behind, it gets a checkpoint too, which takes
  the place of its base under the same number. That uses the same writer, which could always read any kept version.
- `tarn cut` pins its cut in the control state. The servers choose a checkpoint's time by the pins, and the fold checks its offsets against them.

**Options.**

| Option | Why not |
|---|---|
| Keep the earlier push, and its whole stream | The log is never trimmed |
| Give it up after some weeks | That only moves the bug to datasets that are pushed more rarely |
| Let checkpoints trail further | No distance suits every job |
| One pin, the oldest | The second of two jobs loses its cut once the first has pushed. Each pin has an offset for every partition, so beyond eight the two closest are joined |
| Give a cut without a pin when no controller answers | The job would learn of it only hours later. It must be asked for, with `--valid-for 0s` |

**Wrong guess.** A cut that equals the served version's was first taken to need no pin. But a push into a dataset without writes has the
stream's end for its cut, which is just where the next `tarn cut` lands, and a checkpoint then passed it.

**What else rested on the old rule.** A client fell back from a version to the next lower one that was kept. With gaps in the list, that could be a
push that a rollback had rejected, so it now falls back only to the number before. `--retire-after` dated a version by its successor, which may now be dropped
first, so the version keeps that date itself.

**Limits.** An accepted loss retires an earlier push's checkpoint, as before, and with it the way back. A cut that a client of 0.3.0 takes is not pinned.

**Cost.** A dataset that lives on checkpoints keeps each earlier push's base and a checkpoint of it, until `--retire-after` or later pushes end that. `tarn cut`
takes one control record. Neither was timed.

**Test.** In `ReleasesTest`, the case of the way back failed before; those of pins need the new command. `WayBackTest` reads the rolled back rows after their stream has been trimmed.

**Rerun.** Its script no longer shows it, in one run.
