# What the fixes of 0.3.0 cost on the read and write path

[Performance](figures-0.2.0.md#release-030-against-020) has the figures and the command. They are of all fixes together; none was
timed alone, but for the wait of a plain write through the gateway ([O12](bugs/O12-sessions-that-fail.md)).

The clients' CPU rose. The likeliest cause is the entry that each key in flight now has, so that a sequence and plain writes take turns
([H60](bugs/H60-sequence-starves-other-writes.md), [H71](bugs/H71-one-shared-key-starves-the-dataset.md)). That is a guess: no profile was taken.

A first try used `tarn bench merges --seconds 4`. Each run took over the 210 s that it was given, and gave no figure.
