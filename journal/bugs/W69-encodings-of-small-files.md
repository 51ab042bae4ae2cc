# W69: a schema in Latin-1 was registered with other defaults

**Found by** a model that saved the samples of each kind of input in other forms.

**How it showed.** The default `Zoë` became `Zo` and a replacement character. `ingest --avro` refused a schema with a byte order mark. By the code,
such a mark also hid the first setting of `--consumer-config`, even `group.id`.

**Cause.** Each command read its file in its own way.

**Fix.** `TextFile` reads them all: it drops the mark, and refuses what isn't UTF-8.

**What was sound.** 210 variants of CSV, TSV and JSON Lines went through the readers of a push, of a first push and of `write`, 28 of the cluster
file, and 41 of a schema. Each gave the same rows, a refusal with its cause, a warning, or what the manual says.

**Cost.** A group whose `group.id` was hidden so now uses it, and must be given its offsets.

**Test.** `UsageTest.aSchemaFileMayHaveAByteOrderMarkButNoOtherEncoding`. There is no script.
