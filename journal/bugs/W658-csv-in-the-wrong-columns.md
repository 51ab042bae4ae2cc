# W658: CSV rows went live in the wrong columns

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** A joined file's second header became a row, and the rows after it had their columns swapped. A file of one shifted row was saved too.

**Cause.** Both can be sound files, and the reader guessed that they were.

**Fix.** A line of words with the key column's name as its key is refused, and so is any row with cells past the header's. `--confirm=second-header` and `--confirm=spare-cells` read them as before.

A second header whose names are numbers, such as years, got only a warning. Where the first header has such names, the second's needn't be words. That case of `AwkwardTextTest` failed before.

**Cost.** A file whose rows end in a delimiter that its header lacks now needs the confirmation.

**Test.** `AwkwardTextTest.doesntGuessAtALineThatIsNearlyTheHeader` and `asksWhetherRowsWithSpareCellsAreAllShifted`. Each failed with the fix taken out.
