# S23: a derived write id collided with a user's

**Found by** a tester, a model: report loading.md.

**How it showed.** A row with the id `order/7/1` lost a write as a repeat of `order/7`.

**Cause.** A row's second write got the id `ID/1`.

**Fix.** `WriteIds` puts U+001F and a letter for the write's kind after the id, and doubles that character in the user's text. The
write that the options are about keeps the plain id.

**Options.** A suffix on every write is simpler, but a file's row would then no longer repeat the same write from HTTP.

**Cost.** A `tarn write --id` that adds or appends can't be repeated by another release.

**Test.** `RowWritesTest.noTwoWritesOfRowsWithDifferentIdsShareAnId`.

**Rerun.** Its script no longer shows it, in one run without its variants.
