"""A consumer is part of the way through a rolled-back patch, and has passed a prefix's erasure and its copies. Its gateway is paused while a purge rewrites
that patch, and finds the next call waiting when it wakes. The consumer must lose the erased rows, or be reset. CONTROL=1 gives the gateway time first."""
import sys, threading
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, "journal/trials/bugs")
from changes_kit import *

with One() as c:
    d = Dataset(c, NAME, "--partitions", 1, "--keep", 3, "--purge-within", "20s")
    d.push({("stays", "c"): "pushed"})
    members = [f"m{m}" for m in range(30)]
    d.push({(m, f"c{i}"): "patched" for m in members for i in range(8_000)}, "--patch", "--as-of", d.cut())
    (copy := Copy(d)).catch_up()
    d.run("rollback", NAME)
    d.post("erase", prefixes=[[m] for m in members])
    setup(copy.call()["more"] and not copy.resets, "the patch was told at once")
    links = [c.gateway("east") for _ in range(16)]
    [link.post(NAME, "get", {"keys": [["stays", "c"]]}) for link in links]
    c.pause(c.nodes(role="gateway"))

    def waits_for():
        return [each for each in d.run("erase", NAME, "--status", 1)["waiting_for"] if each.startswith("push")]

    def page():
        """Through the command, which stands for another gateway."""
        return d.run("changes", NAME, "--from", copy.token)

    last, first = None, len(waits_for())
    while not (answer := page())["reset"] or len(waits_for()) == first - 1:
        if answer["reset"]:
            setup(last, "no page came before the base's rewrite ended")
            copy.apply(last)
            first, last = 0, None
        else:
            last = answer
    setup(last and last["more"], "no page came before the patch's rewrite ended")
    copy.apply(last)
    time.sleep(3)
    threading.Timer(1, c.resume).start()
    time.sleep(5 * CONTROL)
    with ThreadPoolExecutor(len(links)) as pool:
        answers = [answer for status, answer in pool.map(lambda link: link.post(NAME, "changes", {"from": copy.token}), links) if status == 200]
    print(sum(not answer["reset"] for answer in answers), "of", len(answers), "calls had no reset")
    copy.apply(min(answers, key=lambda answer: answer["reset"]))
    kept = [key for key in copy.catch_up() if key[0] != "stays"]
    print("resets", copy.resets)
    verdict([f"the consumer keeps {len(kept)} erased rows, such as {kept[:3]}"] * bool(kept))
