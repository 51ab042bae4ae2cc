# W66: naming a folder's parts turned its other checks off

**Found by** a tester, a model: one that tested the clients and connectors.

**How it showed.** `tarn push d night/part-*`, which the manual advises for a harmless hole, served a part that was short by its `.crc`
file, half of a running job, and a Delta table's removed rows.

**Cause.** Those checks ran only while a folder was listed.

**Fix.** A push checks the folder of any numbered file, and of any two files that are named, up through `name=value` folders. Each file is held against its `.crc` file.

**Cost.** To push some such files on purpose takes `--confirm`.

**Test.** `UnfinishedFolderTest.partsThatAShellHasListedAreCheckedAsTheirFolderIs` and
`checksumsShowACutWithinTheLastBlockAlsoOfAFileThatIsNamed`.

**Rerun.** Its script no longer shows it, in one run without its variants.
