# S21: --skip-bad dropped sound messages

**Found by** a tester, a model.

**How it showed.** 50 of 50 messages with a new column were skipped in a region that was cut off. Deletes and additions with a
quoted integer were skipped too.

**Cause.** A message was judged by a cached state of any age. Amounts, items and orders used an encoder that takes no quotes.

**Fix.** Before it skips, the feed notes the partition's end, waits for `Admin.currentState`, and decodes again. That one wait
covers all messages below that end. Loaders' amounts, items and orders take quotes.

**Options.** A wait for each poll would cap a backlog with scattered bad messages at one poll a second. `describe` is no proof, as
it settles for any server's state.

**Cost.** A bad message waits about a second, and for as long as the controllers or the log are away.

**Test.** `ScreenTest` and `RowWritesTest.takesQuotedIntegersAsAmountsItemsAndADeletesOrder`.

**Rerun.** Its script no longer shows it, in one run without its variants.
