# H818: Feast couldn't store an on-demand view

**Found by** a tester, a model.

**How it showed.** `materialize` failed with a field that is not in the schema.

**Cause.** Feast passes such a view its inputs and join keys too.

**Fix.** Only its features are written.

**Cost.** None.

**What remains.** Feast's `teardown` names no on-demand views to any store, so their datasets stay.

**Test.** `test_an_on_demand_view_stores_only_its_features`.
