# W991: an export by 0.4.0 dropped a restored version's event times

**Found by** a tester, a model. After a restore of that file, a late event counted twice.

**Cause.** The old command marks the times as unknown only if the version has patches. A restored version has notes in their place.

**Fix.** A scan names its caller's format, and servers refuse an old one such a version by name (`OldReaders`).

**Test.** `OldReadersTest.itsEmbeddedReadersAndExportsGetNoRows`.

**Cost.** A backup job must be upgraded before such a restore.
