# W89: Feast dropped the created times of a batch after any unknown field

**Found by** a tester, a model, as a lead.

**How it showed.** Against a mock, a batch that was refused for an unknown feature was sent again without its created times. If
the view is applied between the two, the rows are saved so, and an older correction can replace them.

**Cause.** The retry for views of 0.2.0 looked for `_created_micros` anywhere in the error, which lists the schema's fields.

**Fix.** It retries only if that field is the unknown one. That costs nothing.

**Test.** `test_a_row_loses_its_created_time_only_if_the_view_lacks_that`, which failed before.
