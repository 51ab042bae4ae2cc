# S1364: a late copy of a take-over erased more keys

**Found by** a tester, a model.

**How it showed.** A paused controller woke with a copy of a finished `tarn erase --take-over`, and erased the keys that the source had erased since.

**Cause.** The call meant the whole ledger, as of whenever it was carried out.

**Fix.** The client first asks where the source's ledger ends, and the call names that number.

**Test.** `ErasuresTest.aLateCopyOfATakeOverErasesNoMoreThanTheFirst`.

**Cost.** One more call, and a field in it.
