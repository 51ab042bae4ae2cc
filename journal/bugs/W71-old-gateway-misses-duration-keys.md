# W71: a gateway of 0.1.0 missed the duration keys of a newer dataset

**Found by** a tester, a model.

**How it showed.** In a dataset that was made after the upgrade, with a duration in its key, such a gateway read pushed rows as absent,
and what it wrote was absent for all others.

**Cause.** It spells a duration as a count (W40), and was shown the dataset all the same.

**Fix.** It isn't, as it isn't shown an ordered one.

**Cost.** Its requests for such a dataset fail.

**Test.** A case of `FormatOneViewTest`, which fails without it. The script's write is now refused, so it can't set up.
