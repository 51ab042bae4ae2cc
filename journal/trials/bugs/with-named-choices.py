"""Runs a bug's script whose set-up gives a bare --confirm to a load, or erases beside a dataset with the same key columns.

    python3 journal/trials/bugs/with-named-choices.py ../shared/bugs/FOLDER/SCRIPT.py

The load is run without the option, and again with each confirmation that a refusal prints. That lifts what the bare option did, which was
all but missing-erasures. The erasure gets --only, which is what it meant. The script's checks and its verdict are untouched.
Don't use it for the scripts of S609 or H1507, whose subject is the bare option."""
import pathlib, re, runpy, subprocess, sys

plain_run = subprocess.run


def run(command, *args, **options):
    words = [] if isinstance(command, str) else [str(word) for word in command]
    if not any(pathlib.PurePath(word).name == "tarn" for word in words):
        return plain_run(command, *args, **options)
    lifts_all = "--confirm" in words and {"push", "write", "ingest", "export"} & set(words)
    if lifts_all:
        words.remove("--confirm")
    while True:
        done = plain_run(words, *args, **options)
        said = done.stderr.decode() if isinstance(done.stderr, bytes) else done.stderr or ""
        advised = re.findall(r"--confirm=(?!missing-erasures)[a-z-]+(?:@[^\s,)]*[^\s,).])?", said) if lifts_all else re.findall(r"alone, add (--only)", said)
        if done.returncode != 1 or not advised or advised[0] in words:
            return done
        words.append(advised[0])


subprocess.run = run
sys.argv = sys.argv[1:]
sys.path.insert(0, str(pathlib.Path(sys.argv[0]).resolve().parent))
runpy.run_path(sys.argv[0], run_name="__main__")
