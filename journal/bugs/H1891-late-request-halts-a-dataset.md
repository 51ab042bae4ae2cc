# H1891: a late request halted a dataset

A tester, a model, found it. Its cause, fix and test are told with [S1890](S1890-late-request-elects-a-copy-without-a-saved-write.md).
