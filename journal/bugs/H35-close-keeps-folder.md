# H35: EmbeddedReader.close() left its folder locked

**Found by** a tester, a model.

**How it showed.** After a disk stalled for 12 s, the folder could never be opened again.

**Cause.** The threads were stopped after 10 s, before they had closed the files.

**Fix.** They stop once the files are closed. `close` still returns after 10 s.

**Options.** Waiting without a limit would hang an application's shutdown on a dead disk.

**Cost.** None.

**Test.** `EmbeddedIT.aClosedReaderFreesItsDirectoryAndItsMemoryEvenIfItIsHeldUp`.

**Rerun.** Its script no longer shows it, in one run without its variants.
