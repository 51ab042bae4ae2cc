# S639: a push of two datasets' exports took only one ledger

A tester (a model) found it in release 0.4.0, with a script on real processes. A key that the other dataset had erased was served.

**Cause.** `InputFiles.exported` kept only the latest file's mark.

**Fix.** `Inheritance` follows the mark of every file.

**Test.** `InheritedErasuresIT.eachOfSeveralExportsBringsItsOwn`.

**Cost.** None.
