# S1971: a load served a key that its exported dataset had erased meanwhile

**One case is open.** It is what remained of [S1126](S1126-held-json-lines-miss-later-erasures.md) and [S601](S601-refused-push-erases-live-keys.md).

**Found by** a tester, a model. The script is `journal/trials/bugs/S1971_erasure_during_a_load.py`, with four cases.

**Cause.** The check of later erasures hung on two commands, `activate` and `activate --canary`. A push that was never held met neither.

**Fix.** The controller runs that check at the moment at which it would serve any push or begin its trial, for all members of a group. If it fails, the push is aborted with the ways on. That ends the case `lines`, by its script.

**Cost.** A push of exported JSON Lines, or of a Spark job that has read an export, is aborted if that dataset erases any key during the load. The controller can't tell whether the push has that key. With `--hold` the operator can take the ledger over and keep the load.

**Not a bug.** In the case `trial` the source erases while the canary is served already. That is as for any served copy, and `tarn erase` asks about it unless it is given `--only`.
The script's case `canary` also still shows. It pauses the canary's region, and I infer that the trial then begins before the erasure, since that region no longer counts as healthy. With the command paused instead, the canary is refused.

**Open: the case `held`.** JSON Lines from before a dataset's first erasure name no dataset, so nothing is checked after the push has read them.

| Option | Why not yet |
|---|---|
| Always name the dataset in the first line | Release 0.6.0 takes a name for "has erasures", and misreads any other pattern of blanks. Every load would also need the right to read the source |
| Watch every dataset with such keys that has no ledger | Any unrelated dataset's first erasure would abort the push |

**Tests.** `InheritedErasuresIT.aPushThatIsNotHeldIsAbortedForKeysThatItsSourceErasedMeanwhile`, and `heldJsonLinesWaitForTheFirstErasureOfTheirDatasetToo`, which is expected to fail.
