"""Runs a bug's script whose set-up gives a bare --confirm to a load, or erases beside a dataset with the same key columns.

    python3 journal/trials/bugs/with-named-choices.py ../shared/bugs/FOLDER/SCRIPT.py

The load is run without the option, and again with each confirmation that a refusal prints. That lifts what the bare option did, which was
all but missing-erasures. The erasure gets --only, which is what it meant. The script's checks and its verdict are untouched.
With NOW_AS_CUT=1, `--as-of now` or Java's `AsOf.NOW` becomes a cut that is taken just before, and an age becomes the time that it meant.
Don't use it for the scripts of S609 or H1507, whose subject is the bare option."""
import datetime, os, pathlib, re, runpy, subprocess, sys

plain_run, plain_write = subprocess.run, pathlib.Path.write_text


def run(command, *args, **options):
    words = [] if isinstance(command, str) else [str(word) for word in command]
    if not any(pathlib.PurePath(word).name == "tarn" for word in words):
        return plain_run(command, *args, **options)
    if os.environ.get("NOW_AS_CUT") and "--as-of" in words and "push" in words:
        at = words.index("--as-of") + 1
        if words[at] == "now":
            cut = [words[0], "cut", words[words.index("push") + 1]]
            words[at] = plain_run(cut, env=options.get("env"), text=True, capture_output=True, check=True).stdout.strip()
        elif age := re.fullmatch(r"(\d+)([smhd])", words[at]):
            seconds = int(age[1]) * dict(s=1, m=60, h=3600, d=86400)[age[2]]
            words[at] = (datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")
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


def write_text(path, text, *args, **options):
    if os.environ.get("NOW_AS_CUT") and path.suffix == ".java":
        text = re.sub(r"(begin\((\w+), (\w+), )AsOf\.NOW", r"\1AsOf.cut(await(dev.tarn.client.Cut.take(\2, \3, java.time.Duration.ZERO)))", text)
    return plain_write(path, text, *args, **options)


subprocess.run, pathlib.Path.write_text = run, write_text
sys.argv = sys.argv[1:]
sys.path.insert(0, str(pathlib.Path(sys.argv[0]).resolve().parent))
runpy.run_path(sys.argv[0], run_name="__main__")
