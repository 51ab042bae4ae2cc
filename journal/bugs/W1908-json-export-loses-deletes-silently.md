# W1908: an export to JSON Lines lost ordered deletes, and exited with 0

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** In a dataset that was loaded from such a file, a late write brought a deleted row back. The export had named nothing.

**Cause.** `ServerScan` counted and reported gaps only for Avro.

**Fix.** Every format but a backup reports them. Two more cases were silent: a row of JSON Lines that is too large for any loader, and the values of removed fields in an export with `--batch`.

**Test.** `AwkwardRestoresIT.everyFormatOfRowsNamesWhatItLoses`. Tests and checkers that export only to read the rows now give `--confirm=partial-export`.

**Cost.** A job that exports such a dataset to JSON Lines now exits with 1 until it gives that option. The file is written as before.

**Runs.** The script showed the bug on 0.6.0. With the fix it and its control passed.
