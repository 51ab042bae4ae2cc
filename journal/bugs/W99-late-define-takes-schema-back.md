# W99: a late copy of a definition took the schema back

**Found by** a tester, a model.

**How it showed.** Python's `define` timed out at a frozen gateway, and succeeded through the next. A second one added a column, which a session wrote and read.
When the first gateway woke, it made the earlier schema the newest, and the session lost that column.

**Cause.** As in [S58](S58-late-delete-hits-successor.md). And the command that adds the schema didn't say which ones it follows.

**Fix.** The gateway makes sure that its caller still waits, between reading the state and each change. The command names the dataset's id and its number of schemas, so a copy
that is held up later is refused. After such a refusal, a definition starts again from the new state, and so with the check.
For a caller whose closing never arrives, a definition that has waited for over 3 s is refused if the dataset has got another schema meanwhile.

**Options.** Python could raise an unknown outcome in place of asking the next gateway. The late copy would run all the same.

**Cost.** As in S58, which also has the limits, and the test of what stays open.

**Test.** `LateChangesTest`, which fails without the check, as its `norDoesItTakeALaterSchemaBack` does without the refusal, and `AdminAnswersTest.aDefinitionThatIsNoLongerWantedChangesNothing`, which is of a new call. No test holds a command
up after the check. The tester's script no longer shows it.

**Release 0.4.0.** A definition now names the revision that its caller read, and the checks above are gone. [S58](S58-late-delete-hits-successor.md#revisions-replace-both-checks-release-040) has
the design and the tests. A definition with another partition count or placement used to succeed and change neither, and is now refused.
