# W98: the text `null` was saved as null in a union with a string

**Found by** a tester, a model, as a lead from the code.

**How it showed.** A CSV cell `null` in a union of null, string and long was saved as null, under a warning that it is read as text. `--null ''` didn't
change that. A Redis argument went the same way.

**Cause.** Text without a type was taken for JSON's null in every column but one of plain text.

**Fix.** It stays text in a union that has a string, as the manual says. The warning adds that this holds for columns that take text.

**Cost.** A file that means null by it needs `--null null`, as for any text column.

**Test.** A case of `ConversionTest.aRedisArgumentIsKeptInAUnion`, which failed before.
