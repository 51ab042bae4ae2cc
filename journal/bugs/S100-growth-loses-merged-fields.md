# S100: an ordered feed that merges lost fields after its topic grew

**Found by** a tester, a model. Its cause, the options and the fix are in [W114](W114-grown-topic-misorders-keys.md), as they are of one kind.
