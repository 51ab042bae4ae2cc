# W1974: after an accepted loss, the next push or patch forgot the ids that a patch had kept

**Found by** a tester, a model, with random operations between losses, in release 0.6.0.

**How it showed.** The log lost an addition with an id, and a patch from the lost period had it. The next job pushed the same sum. The addition's retry then counted again, so 11 became 21.

**Cause.** A new layer inherited the [origins](../origins.md) of the version's base, and not those of its patches.

**Fix.** A patch has the lost writes only of its own keys, so inheriting its stretch would drop the retries of all other keys. The replica that hands the ids over now looks each key up in the patches,
and carries the id under an origin of that patch too. A layer that reaches the patch's cut inherits that origin. The other option was to refuse pushes for twelve minutes. It was not built, since the refusal would have to go by the cut's time, and so would be final for that cut.

**Test.** `OriginsTest.theNextLayerHasTheIdsOfALostPatchsKeysAlone`. Its two cases with the patch's key failed before the fix. The other two guard against inheriting too much.

**Cost.** An acceptance looks each lost id up in the patches from after it, and carries those that it finds once more. A replica of 0.6.0 carries none.

**Runs.** The tester's script showed the bug on 0.6.0. With the fix it passed.
