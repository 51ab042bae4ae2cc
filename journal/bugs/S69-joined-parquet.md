# S69: joined Parquet parts went live as the first part alone

**Found by** a tester, a model: 1,000 of 4,000 rows were served.

**Cause.** A reader takes the last footer. Its offsets count from the start of its own part, and where the parts are laid out alike they fit the first part.

**Options.**

- Load every part. The parts can be found from the end, but each needs its own schema check and place in messages, for a file that no other reader takes. Not built.
- Search the whole file for `PAR1PAR1`. That reads every file twice, and refuses one whose values hold those letters.
- Refuse a footer that leaves bytes unaccounted for. Writers put column metadata and bloom filters without a length there, so whole files would be refused.

**Fix.** The last two together. The last part must begin within as many bytes as its footer doesn't account for, so only those are searched, and a whole file has few or none.
Pipes and compressed files are copied to a plain file first, and take the same check.

**The same kind.** Joined Avro files and backups were refused already, but Avro's message said only "cut short". Joined text without its last line break was refused too.
A CSV file's second header with a renamed column was read as a row, with a warning, and the rows after it went under the first header's names. It is refused now if it has the
key's name and one more of the header's. With the key's name alone it can't be told from a row, such as `word,5` in a list of words.

**Test.** `JoinedFilesTest`, with parts of five writers, and `AwkwardTextTest.doesntGuessAtALineThatIsNearlyTheHeader`. The Parquet and header cases failed before.
