# W2064: the backlog was zero in a dataset that was made anew

A tester, a model, found it. Its cause, fix and test are told with [S2060](S2060-W2064-second-cases-of-the-feeds-fixes.md).
