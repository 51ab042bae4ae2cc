"""The largest dataset's lists are refused beside another's streamed keys, and must come back once that one is deleted.

Run it from a checkout's root, with the reproductions' lib on PYTHONPATH."""
from plain import *

OTHER, PAGE = NAME + "-other", "https://example.org/" + "p" * 980

with Plain(servers=1) as c:
    schema = c.file("row.avsc", json.dumps({"type": "record", "name": "R", "fields": [
        {"name": "member", "type": "long"}, {"name": "page", "type": "string"}, {"name": "n", "type": "long"}]}))
    for name in NAME, OTHER:
        c.run("dataset", "create", name, "--key", "member,page", "--schema", schema, "--place-by", "member", "--partitions", 2)
    east = c.gateway("east")

    def write(name, first):
        writes = [{"key": [(first + i) // 2, f"{PAGE}{i % 2}"], "value": {"n": 1}} for i in range(3000)]
        setup(until(lambda: east.post(name, "write", {"writes": writes})[0] == 200, 60), "no write")

    def lists(name):
        return [east.post(name, "list", {"prefix": [member]}) for member in range(20)]

    for first in range(0, 42_000, 3000):
        write(NAME, first)
    setup(all(status == 200 for status, _ in lists(NAME)), "the first dataset doesn't fit alone")
    for first in range(0, 36_000, 3000):
        write(OTHER, first)
        if any(status == 413 for status, _ in lists(NAME)):
            break
    setup(any(status == 413 for status, _ in lists(NAME)), "the share was never full")
    problems = [] if all(status == 200 for status, _ in lists(OTHER)) else ["the smaller dataset's lists are refused"]
    c.run("dataset", "delete", OTHER, "--confirm")
    whole = until(lambda: all(status == 200 and len(answer["keys"]) == 2 for status, answer in lists(NAME)), 60)
    verdict(problems + ([] if whole else ["the lists are still refused a minute after the other dataset was deleted"]))
