"""The --confirm that `tarn write` asks for at a Spark folder with an empty part also turns off all of --feed's refusals. A job that
has it counts an earlier, finished run again when that is repeated, and says "Saved" (promise 128; S70 is the same mistake in `tarn push`).

CONTROL=1 has no hole among the part numbers, and so no --confirm. A refusal of the repeat passes.

It stands in for spark/confirmed_hole_lifts_feed_checks.py, and differs in taking the option that the refusal advises."""
import re, sys
sys.path.insert(0, "../shared/bugs/spark")
from source import values
from plain import *

with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 2)
    for hour in "09", "10":
        (c.scratch / hour).mkdir()
        c.file(f"{hour}/_SUCCESS", "")
        for part in (0, 1) if CONTROL else (0, 2):
            c.file(f"{hour}/part-0000{part}.json", json.dumps({"id": f"{hour}-{part}", "n": 1}) + "\n")

    def write(hour, *options):
        done = c.run("write", NAME, c.scratch / hour, "--add", "n", "--feed", "hourly", "--run", hour, *options, check=False)
        print(hour, *options, "->", done.returncode, " ".join((done.stdout + done.stderr).split())[-200:])
        return done

    options = []
    if (first := write("09")).returncode:
        options = re.findall(r"--confirm(?:=[\w,-]+)?", first.stderr)[:1]
        setup(write("09", *options).returncode == 0, "the first hour failed")
    setup(write("10", *options).returncode == 0, "the second hour failed")
    again = write("09", *options)
    [row] = values(c, NAME, "09-0")
    print("ok:" if row == {"n": 1} else "BUG:", f"the repeat of the first hour's command exited with {again.returncode}, and its one addition of 1 reads {row}")
    sys.exit(row != {"n": 1})
