# S631: `tarn write` of an Avro export brought erased keys back

A tester (a model) found it in release 0.4.0, with a script on real processes. That is the manual's restore for a dataset with a time to live.

**Cause.** Only `push` and `restore` asked whether their input was an export.

**Fix.** All three now use `Inheritance`. A write leaves out the erased keys, and takes the ledger over once all rows are saved.

**Test.** `InheritedErasuresIT.aWriteBringsThemToo`.

**Cost.** Such a write needs the admin right if it has erasures to take over.
