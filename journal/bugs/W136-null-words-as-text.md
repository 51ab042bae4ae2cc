# W136: `NULL` and `NA` in CSV were stored as text, with only a warning

**Problem.** R and many databases write nulls so, and nobody reads a nightly job's warnings. But `NA` is also Namibia, and `Null` a surname.

**Options.** Taking them for null, as pandas does, loses the true ones. Quotes don't settle it, since some writers quote every cell and others none.

**Fix.** The file is refused at the first such cell, until `--null WORD` or `--null ''` says which it is.

**Cost.** A job whose text has such a word needs the option.

**Test.** `AwkwardTextTest.takesAWordForNullOnlyWhenTold`, which failed before.
