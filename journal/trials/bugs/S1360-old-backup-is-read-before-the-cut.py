"""A restore of a backup of release 0.5.0 discards the writes that are saved while it reads that backup.

The restore is paused as soon as it has read a part of the backup's rows. That stands for a large backup. A write is saved meanwhile. LONG=1 lets
the reading last for 80 s, which is longer than the controllers wait for a silent command, by slowing the file with signals.
It needs TARN_PREVIOUS_RELEASE, and the operating testers' kit on the PYTHONPATH. CONTROL=1 restores a backup of this release."""
from kit import *
import base64

with Site(tarn=TARN if CONTROL else previous()) as old:
    old.create("members", {"s": "string"}, "--partitions", 2)
    old.run("push", "members", old.rows({"id": f"k{i}", "s": base64.b64encode(os.urandom(3000)).decode()} for i in range(20_000)))
    old.write("members", {"key": "before", "value": {"s": "in the backup"}, "id": "first"})
    backup = pathlib.Path(tempfile.mkdtemp()) / "members.backup"
    old.run("export", "members", backup)


def position(pid):
    """The furthest that the process has read in the backup."""
    found = [0]
    for link in pathlib.Path(f"/proc/{pid}/fd").iterdir():
        try:
            if link.resolve() == backup:
                found.append(int(pathlib.Path(f"/proc/{pid}/fdinfo/{link.name}").read_text().split()[1]))
        except OSError:
            pass
    return max(found)


with Site() as c:
    c.run("dataset", "restore", backup)
    c.write("members", {"key": "bad", "value": {"s": "to be discarded"}})
    restore, size = c.spawn("restore", "members", backup, "--confirm"), backup.stat().st_size
    while not size / 20 < position(restore.pid) < size / 2:
        setup(restore.poll() is None, "the restore ended unseen")
    restore.send_signal(signal.SIGSTOP)
    c.write("members", {"key": "during", "value": {"s": "saved"}, "id": "second"})
    for _ in range(8 if os.environ.get("LONG") else 0):
        time.sleep(10)
        restore.send_signal(signal.SIGCONT), time.sleep(.01), restore.send_signal(signal.SIGSTOP)
    restore.send_signal(signal.SIGCONT)
    say(restore.communicate()[0][-400:])
    setup(restore.returncode == 0, "the restore failed")
    time.sleep(2)
    rows = c.get("members", "before", "bad", "during")
shutil.rmtree(backup.parent)
verdict([] if rows == [{"s": "in the backup"}, None, {"s": "saved"}] else [f"the keys before, bad and during read {rows}"])
