# W119: an overlapping push brought back a delete that another push had ended

**Found by** a tester, a model. Its cause, the options and the fix are in [W110](W110-overlapping-push-forgets-delete.md), as they are of one kind.
