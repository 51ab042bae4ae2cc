# W992: programs of 0.4.0 misread the restored backup of a patched version

**Found by** reading the fix of [S602](S602-restore-strands-events.md), and by a tester, a model. An embedded reader gave a sum of 6 as 7, its scan failed, and `export --batch` saved notes as rows.

**Cause.** That release knows nothing of event notes in a full push, and nothing refused it.

**Fix.** Servers refuse it that push's blocks by name (`OldReaders`). A batch is exported straight from the log, so the state that such a program gets shows the push as one with a second layer, which it doesn't export.

**Test.** `OldReadersTest.itsEmbeddedReadersAndExportsGetNoRows`, and `trials/bugs/W992-old-reader-counts-an-event-twice.py`.

**Cost.** An embedded reader of 0.4.0 can't load such a version, even if the dataset never takes an event time.
