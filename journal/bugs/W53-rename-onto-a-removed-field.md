# W53: a field that took a removed field's name read that field's values

**Found by** a tester, a model: one that tested the clients and connectors of this release.

**How it showed.** `score` was removed, and `score_v2` then renamed to `score` with its alias. Pushed rows read the removed
field's value, which also hid saved sets and additions.

**Cause.** Stored values are matched by name, and by alias only where the name is absent. So one field stood for two, and the rules
for renames took the loser for a removal.

**Fix.** A schema is refused if a field's name and aliases lead to two fields of one earlier schema, or to fields of different
schemas that no alias had tied together. That holds at any depth.

**Options.** Letting the alias win would mend old rows, but a `set` names its field by name alone, and an old client would still
read the one field as the other.

**Cost.** A name can't be reused for another field by a rename, and a forgotten alias can't be added later. A dataset that has
such a schema can keep it, or go back to the one before, which gives the right values again. Partial updates of that field since the
rename went to the removed one, and must be repeated; a run from 0.2.0 showed both.

**Test.** `SchemaHistoryTest.twoFieldsNeverBecomeOne`, whose seven histories were all accepted before.

**Rerun.** Its script no longer shows it.
