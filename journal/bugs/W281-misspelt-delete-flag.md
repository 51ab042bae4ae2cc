# W281: a patch with a misspelt `--delete-if` served its deletes as rows of nulls

**Found by** an independent test. No release had it.

**Cause.** A row without the flag is no delete, and a push adds unknown columns to the schema. So the real flag became a column, and nothing was deleted. A flag in another case did delete, but joined the schema too.

**Fix.** Every input that declares its columns must have the flag, in any case, and its spelling there is used. JSON declares none, so some row must have it, or the push needs `--confirm`.
Requiring it in every row of JSON would refuse the usual files, which leave a false flag out.

**Test.** `PatchesAndGroupsIT#aMisspeltDeleteFlagIsRefused`.
