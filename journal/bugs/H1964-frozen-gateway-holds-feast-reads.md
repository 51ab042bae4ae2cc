# H1964: a frozen gateway held Feast's reads

A tester, a model, found it. Its cause, fix and test are told with [H1934](H1934-python-read-stays-with-a-frozen-gateway.md).
