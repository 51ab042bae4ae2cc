"""An embedded reader of 0.4.0 isn't refused a restored backup of a patched version. It counts a late event twice, and with no event
at all its scan fails on the notes. `export --batch` of 0.4.0 saves the notes as rows. CONTROL=1 uses this release's programs."""
from upgrades_kit import *
from old_reader import Reader


def ask(c, name, release, *words):
    reader = Reader(c, name, release)
    try:
        time.sleep(2)
        answer = reader.ask(*words)
        say(name, words, answer)
        return answer
    finally:
        reader.close()


def test(c):
    release, bugs, plain = TARN if CONTROL else previous(), [], c.scratch / "plain.backup"
    c.run("restore", "d", patched_backup(c), "--confirm")
    c.write("d", LATE)
    answer = ask(c, "d", release, "embedded", "k0")
    if isinstance(answer, dict) and answer["values"] != [{"n": fresh(c, "d")}]:
        bugs.append(f"the servers have 6, and the reader gives {answer}")
    make(c, "plain")
    push(c, "plain", 5, "--as-of", ago(50))
    push(c, "plain", 6, "--patch", keys=2)
    c.run("export", "plain", plain)
    c.run("restore", "plain", plain, "--confirm")
    answer = ask(c, "plain", release, "scan")
    if not answer.startswith("5 rows") and "0.4.0" not in answer:
        bugs.append(f"the scan of 5 rows {answer}")
    done = c.show("export", "plain", c.scratch / "batch.backup", "--batch", 3, tarn=release)
    if done.returncode == 0 and "Saved 5 rows" not in done.stdout:
        bugs.append(f"the batch has 5 rows, and its export says: {done.stdout.strip()}")
    return "; ".join(bugs)


main(test)
