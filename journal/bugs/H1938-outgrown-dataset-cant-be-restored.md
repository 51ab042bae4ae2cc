# H1938: a secure cluster couldn't restore an outgrown dataset

A tester, a model, found it. Its cause, fix and test are told with [H1937](H1937-H1938-a-restores-notes-count-as-writes.md).
