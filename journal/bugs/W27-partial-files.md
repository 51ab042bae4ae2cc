# W27: a push served part of a file

**Found by** a tester, a model.

**How it showed.** 400 of 1,000 keys of joined zlib streams were missing. A CSV with zeros for its tail or middle went live.

**Cause.** The library's flag for joined streams doesn't cover zlib. CSV took NUL for text.

**Fix.** `JoinedZlib` reads on, so other bytes after a stream are an error. CSV refuses two NULs in a row, or one at a line's end.

**Options.** Refusing only runs of a sector would keep padded text, but miss a short tail or hole.

**Cost.** Text that is padded with NULs needs another format.

**Test.** `WholeInputTest`.

**Rerun.** Its script no longer shows it, in one run without its variants.
