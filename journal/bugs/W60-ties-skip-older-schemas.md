# W60: ties were not broken for rows of older schemas

**Found by** a tester, a model. It came with the fix of W35.

**How it showed.** After `tarn.ties` was added to a schema, a late put still replaced a row from before that, and a put that named
a removed field won every tie.

**Cause.** Each row's second column was the one that its own schema named.

**Fixed, for the stored row.** The put's schema names the column for both rows. `TiesTest.theRowThatWasMadeLastStays` had expected
the wrong answer for its key `old`.

**Fixed, for the put.** One that names a removed field is encoded under an earlier schema, which lacks the property. Its writer now
adds the id of its newest schema to the record, if that settles ties otherwise. Such a record is in stream format 3.

**Options.** Taking the property from a replica's newest schema would make the result depend on when it folds the write. Taking it
from the stored row's schema fails if one writer made both rows.

**Cost.** Two bytes in such a put. A client of 0.2.0 doesn't add them.

**Test.** `TiesTest.aPutThatNamesARemovedFieldSettlesItsTiesByTheNewestSchema`, and the client's `NewestTiesTest`. The expected
failure had used a writer that knows only the earlier schema, whose put rightly goes by that. The script shows nothing.
