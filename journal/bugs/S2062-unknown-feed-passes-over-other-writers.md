# S2062: an unknown feed passed over other writers' rows

A tester, a model, found it. Its cause, fix and test are told with [S2060](S2060-W2064-second-cases-of-the-feeds-fixes.md).
