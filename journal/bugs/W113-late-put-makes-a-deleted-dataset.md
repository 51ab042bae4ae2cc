# W113: a late PUT makes a deleted dataset again (open)

**Found by** a tester, a model, who tried to break the fix of [S58](S58-late-delete-hits-successor.md): script break5-late-put-revives-deleted-dataset.py.

**How it showed.** A `PUT` of a new dataset waited at a frozen gateway, on a connection that stayed open. The dataset was created and deleted through another. The `PUT` then got 200,
and the dataset was there again, empty. That was so in 3 runs of 3.

**Cause.** The gateway compares what the name stood for when the request came with what it stands for now. Both are nothing.

**Options.** Neither was built. The control state could remember when each name was deleted, which changes its format. Refusing every creation that has waited 3 s would fail
sound ones whenever the controllers are slow.

**Test.** `LateChangesTest.aLateDefinitionBringsNoDeletedDatasetBack` is expected to fail.
