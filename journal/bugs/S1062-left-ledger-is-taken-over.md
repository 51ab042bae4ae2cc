# S1062: a ledger that the operator had left erased live keys

A tester (a model) suspected it from the code, and the test below then showed it.

**Cause.** A load of a dataset's own backup or Avro export took its ledger over, though the operator had said that the target holds other members. `tarn write` also took over every source's ledger before its first row if the target had any predecessor, so a write that failed had erased.

**Fix.** Such a load leaves the erased rows out, and erases nothing. A write takes over early only the ledger of a predecessor that is its proven source and that nobody has decided about. The controller lets no row in before that, and no held push can have those keys.

**Test.** `InheritedErasuresIT.aLedgerThatWasLeftErasesNothingThoughItsOwnExportsLackItsKeys`. No test has a write that fails after its check.

**Cost.** None.

**Limits.** A write of the predecessor's own export that passes its check, and then fails for an outage, has taken the ledger over. It may have saved rows by then.
