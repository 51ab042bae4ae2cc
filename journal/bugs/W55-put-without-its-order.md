# W55: a put without its order column was saved and ignored

**Found by** a tester, a model: one that tested the clients and connectors after this release's first fixes.

**How it showed.** The column had the default 0. A put that left it out got 200, and its session still read the row before.

**Cause.** The default was filled in before the check.

**Fix.** A put from JSON, a map or a record is checked by the names that it gives.

**Options.** Refusing a default on that column would break datasets that have one.

**Cost.** None.

**Test.** `OrderedPutTest`.

**Rerun.** Its script no longer shows it, in one run without its variants.
