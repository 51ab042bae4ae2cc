# H94: identical definitions of a new dataset refuse each other (open)

**Found by** a tester, a model.

**How it showed.** Of eight identical HTTP `PUT`s that were sent at once, 2 to 5 got 409, "already exists", in each of four trials.

**Cause.** `Admin.findOrCreate` doesn't look again after another caller has created the dataset. Release 0.2.0 has the same code.

**No fix was tried**, and it has no test. It could look again after that refusal.
