# W4: a score changed what a get of the field returned

**Found by** a tester, a model.

**How it showed.** After a vector was renamed and scored, a get of that field gave other numbers.

**Cause.** Servers remember which range of a large record a view needs, under a hash of the fields' names. For a renamed field a
score needs the vector, and a projection the whole record.

**Fix.** The hash includes the kind of view.

**Cost.** None.

**Test.** A case in `LargeRecordViewTest`, which failed before the fix. Both of the tester's scripts no longer show
it.
