"""A consumer applies an answer, dies before it saves `next`, and goes on from its last token after a rollback. The guide allows that order."""
import sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *


def follow(copy, token):
    while True:
        status, answer = c.call("changes", **({"from": token} if token else {}))
        setup(status == 200, answer)
        if answer["reset"]:
            copy.clear()
        copy.update({row["id"]: row["value"] and (row["key"], row["value"]["n"]) for row in answer["rows"]})
        token = answer["next"]
        if not answer["more"]:
            return token


with One() as c:
    c.create({"n": "long"}, "--partitions", 2)
    c.push([{"id": "a", "n": 1}, {"id": "b", "n": 1}])
    bugs = []
    for kind in ["--patch"], []:
        saved = follow(copy := {}, None)
        c.push([{"id": "a", "n": 666}, {"id": "c", "n": 666}], "--as-of", c.cut(), *kind)
        time.sleep(2)
        follow(copy, saved)  # Its token is lost.
        c.must("rollback", NAME)
        time.sleep(2)
        follow(copy, saved)
        if (has := sorted(filter(None, copy.values()))) != [("a", 1), ("b", 1)]:
            bugs.append(f"after push {kind} and its rollback the consumer has {has}, and a get of a, b, c gives {c.read('a', 'b', 'c')}")
    verdict(bugs)
