# W60: ties were not broken for rows of older schemas

**Found by** a tester, a model: report break2-clients-ties-skip-older-schemas.md. It came with the fix of W35.

**How it showed.** After `tarn.ties` was added to a schema, a late put still replaced a row from before that, and a put that named
a removed field won every tie.

**Cause.** Each row's second column was the one that its own schema named.

**Fixed, for the stored row.** The put's schema names the column for both rows. `TiesTest.theRowThatWasMadeLastStays` had expected
the wrong answer for its key `old`. The script was not rerun.

**Open, for the put.** One that names a removed field is encoded under an earlier schema, which lacks the property. Taking it from
a later schema would make the result depend on when a replica folds the write. The stored row's schema could name it instead, at
the price of reading that row at every tie of every ordered dataset; that was not tried.
`TiesTest.aPutUnderASchemaFromBeforeThePropertyLosesItsTieToo` is expected to fail.
