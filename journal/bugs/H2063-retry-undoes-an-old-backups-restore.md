# H2063: a retry undid an old backup's restore

A tester, a model, found it. Its cause, fix and test are told with [S2060](S2060-W2064-second-cases-of-the-feeds-fixes.md).
