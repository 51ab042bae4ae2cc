#!/usr/bin/env python3
"""Runs the scripts of the losses in ../shared/BUGS.md with their controls, and those of release 0.4.0's bugs. Run it from a checkout's root:

    journal/trials/bugs/run-earlier.py RESULTS.tsv [--jobs 4] [--only REGEX] [--skip REGEX]

It appends a row for each run, and leaves out what the file already has as passed or shown, so it can be stopped and started again.
A script that uses a refused option runs under the adaptors, which give it the options that this release asks for. Each row says how it ran."""
import argparse, concurrent.futures, os, pathlib, queue, re, signal, subprocess, sys, time

SHARED, OWN = pathlib.Path("../shared/bugs").resolve(), pathlib.Path(__file__).resolve().parent
NUMBERED = dict((path, name) for name, path in re.findall(r'"([\w-]+)": \(SHARED / "([^"]+)"', (OWN / "with_numbered_runs.py").read_text()))
# Their subject is an option that the adaptors would replace.
AS_THEY_ARE = {"S609", "S610", "S1502", "H1507"}
STAND_INS = {
    "restore/restore_drops_a_later_patch.py": ["S1501-restore-drops-a-later-patch.py"],
    "gateway/glide_mget_mixes_versions.py": ["glide_mget_of_tagged_keys.py", SHARED],
    "feeds/feed_upgrade_counts_an_id_twice.py": ["W1505-an-id-across-a-feeds-upgrade.py"],
    "versions/nightly_push_is_refused_for_good_after_one_addition.py": ["H1507-one-addition-blocks-the-night.py"],
    "user/key_count_check_ignores_patches.py": ["W653-key-count-over-patches.py"],
    "spark/confirmed_hole_lifts_feed_checks.py": ["S609-confirmed-hole-lifts-feed-checks.py"],
}
VERDICTS = {0: "passed", 1: "SHOWN"}


def rows(text):
    return [(row[1], script) for line in text.splitlines() if (row := re.match(r"\| ([SWH]\d+) ", line)) for script in re.findall(r"`(\w+/\w+\.py)`", line)]


def cases():
    losses = rows("\n".join(line for line in (SHARED.parent / "BUGS.md").read_text().splitlines() if line.endswith("| losses |")))
    fixed = rows((SHARED / "FIXED.md").read_text().split("# The bugs of release 0.4.0")[1])
    return [(*case, mode) for case in losses for mode in ("trigger", "control")] + [(*case, "trigger") for case in fixed]


def attempt(command, env, seconds):
    process = subprocess.Popen([sys.executable, *command], env=env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        text = process.communicate(timeout=seconds)[0]
    except subprocess.TimeoutExpired:
        # An interrupt lets every script take its cluster down.
        process.send_signal(signal.SIGINT)
        return "no verdict", process.communicate()[0] + "\nno end in time"
    return ("no verdict" if "Traceback (most recent call last)" in text and process.returncode else VERDICTS.get(process.returncode, "no verdict")), text


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=pathlib.Path)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--port", type=int, default=21000, help="the first of 200 for each job")
    parser.add_argument("--seconds", type=int, default=1200)
    parser.add_argument("--only", default="", help="of 'ID SCRIPT'")
    parser.add_argument("--skip", default="^$")
    parser.add_argument("--logs", type=pathlib.Path, help="a folder for each run's output. A file named `stop` there ends the runner in good order")
    options = parser.parse_args()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    options.results.touch()
    judged = {tuple(row[:3]) for line in options.results.read_text().splitlines() if (row := line.split("\t"))[4] in VERDICTS.values()}
    commit = subprocess.run(["git", "rev-parse", "--short=8", "HEAD"], text=True, capture_output=True).stdout.strip()
    ports = queue.Queue()
    for job in range(options.jobs):
        ports.put(options.port + 200 * job)

    def run(case):
        bug, script, mode = case
        if options.logs and (options.logs / "stop").exists():
            return
        port = ports.get()
        env = {**os.environ, "BAR_PORT": str(port), "PYTHONDONTWRITEBYTECODE": "1", **({"CONTROL": "1"} if mode == "control" else {})}
        ways = [("as it is", [SHARED / script], {})]
        text = (SHARED / script).read_text()
        if script in STAND_INS:
            ways = [("stand-in", [OWN / STAND_INS[script][0], *STAND_INS[script][1:]], {})]
        elif script in NUMBERED:
            ways = [("numbered runs", [OWN / "with_numbered_runs.py", NUMBERED[script]], {})]
        elif bug not in AS_THEY_ARE:
            adapted = ("named choices", [OWN / "with-named-choices.py", SHARED / script], {"NOW_AS_CUT": "1"})
            ways = [adapted] if re.search(r'"--as-of"|"--confirm"|"erase"|from program ', text) else ways + [adapted]
        for way, command, more in ways:
            began = time.monotonic()
            verdict, text = attempt(command, {**env, **more}, options.seconds)
            if options.logs:
                (options.logs / f"{bug}-{pathlib.Path(script).stem}-{mode}-{way.split()[0]}-{commit}.log").write_text(text)
            last = " ".join((text.strip().splitlines() or [""])[-1].split())[:240]
            with open(options.results, "a") as out:
                print(bug, script, mode, way, verdict, commit, f"{time.monotonic() - began:.0f} s", f"load {os.getloadavg()[0]:.0f}", last, sep="\t", file=out)
            if verdict == "passed" or not re.search(r"--confirm|--as-of|--only", text):
                break
        ports.put(port)

    chosen = [case for case in cases() if case not in judged and re.search(options.only, " ".join(case[:2])) and not re.search(options.skip, " ".join(case[:2]))]
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(run, chosen))


main()
