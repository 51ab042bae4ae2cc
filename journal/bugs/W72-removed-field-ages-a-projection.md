# W72: a projection that named a removed field gave wrong values for its others

**Found by** a tester, a model, who attacked the fix of [H72](H72-removed-field-fails-readers.md), which caused it.

**How it showed.** A column that had got its type since read as null, and a later symbol as the default.

**Cause.** All fields went by the newest schema that had every name.

**Fix.** Each goes by the newest that has it. That costs nothing.

**Test.** `ViewTest.theFieldsBesideARemovedOneKeepTheirNewestTypes`. With the fix undone it was only refused, for another reason, so it now also asks for two fields that one schema has. That reads null without the fix.

**Rerun.** Its script no longer shows it, in one run without its variants.
