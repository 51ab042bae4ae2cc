#!/usr/bin/env python3
"""Runs an earlier bug's script, with only the options that `write` and `ingest` now require. Run it from a checkout's root:

    journal/trials/bugs/with_numbered_runs.py W665

Each replacement must match, and none touches a verdict. Variables such as CONTROL=1 work as in the original."""
import os, pathlib, sys

SHARED, OWN = pathlib.Path("../shared/bugs").resolve(), pathlib.Path(__file__).resolve().parent
FEED = '"--feed", "hourly"'
FIRST = {FEED: FEED + ', "--run", "1"'}
COPIES = {
    "W665": (SHARED / "admitted/late_rerun_counts_twice.py", {'"--id", "event"': f'"--id", "event", {FEED}, "--run", 1'}),
    "S23": (SHARED / "loading/derived_ids_collide.py", {'"--id", "event"': f'"--id", "event", {FEED}, "--run", 1'}),
    "S602": (SHARED / "user/restore_strands_feed_of_patched_dataset.py", {FEED: FEED + ', "--run", ["first", "second"].index(name)'}),
    "S603": (SHARED / "user/addition_under_old_name_is_dropped.py", FIRST),
    "S618": (SHARED / "spark/write_sends_a_changed_file.py", FIRST),
    "H688": (SHARED / "spark/late_event_saves_half_a_file.py", FIRST),
    "W668-runbook": (SHARED / "recovery/lost_log_runbook_counts_a_file_again.py", FIRST),
    "W668-loss": (SHARED / "recovery/accepted_loss_counts_a_file_again.py", FIRST),
    "H687": (SHARED / "recovery/accepted_loss_spoils_all_later_backups.py", {FEED: FEED + ', "--run", n'}),
    "W641": (SHARED / "restore/restore_with_other_placement_counts_twice.py", FIRST),
    # Its pushes run in the background, where no adaptor reaches them. The cut must not hold the stream, as `now` didn't.
    "S635": (SHARED / "lifecycle/kept_pushes_hold_up_a_purge.py", {
        '[TARN, "push", NAME, rows, "--as-of", "now"]': '["sh", "-c", f"{TARN} push {NAME} {rows} --as-of $({TARN} cut {NAME} --valid-for 0s)"]',
        # A checkpoint may pass such a cut, and without pushes the run would be its own control.
        "    holders = ": '    print(served, "of", len(pushes), "pushes were served")\n    setup(2 * served > len(pushes), "most pushes failed")\n    holders = '}),
    # Without the option these two pass because the feed stops.
    "S605": (SHARED / "feeds/tombstone_spares_row_of_same_millisecond.py", {'"--once"': '"--once", "--tombstones=timestamp"'}),
    "W114": (SHARED / "loading/ingest_misorders_a_key.py", {'"--once"': '"--once", "--tombstones=timestamp"'}),
    # These two need the tag and port of cluster mode, and a finished job's marker.
    "H698": (SHARED / "services/cluster_mode_forgets_the_other_gateways.py", {
        'f"{NAME}:a"': 'f"{{tarn}}{NAME}:a"', "get_node_from_key(key).port)": "get_node_from_key(key).port - 1)"}),
    "H701": (SHARED / "services/short_s3_outage_fails_a_push_at_its_end.py", {"    done = ": '    s3.put("night/_SUCCESS", b"")\n    done = '}),
    "S1110": (OWN / "S1110-restore-half-has-an-input-and-refuses-it.py", {'"--add", "n"': f'"--add", "n", {FEED}, "--run", i'}),
    "H889": (OWN / "H889-first-plain-put-needs-the-controllers.py", FIRST),
}

script, replacements = COPIES[sys.argv[1]]
text = script.read_text()
for old, new in replacements.items():
    assert old in text, old
    text = text.replace(old, new)
os.environ["NOW_AS_CUT"] = "1"
sys.path[:0] = [str(script.parent), str(SHARED / "lib")]
sys.argv = [str(script)]
exec(compile(text, str(script), "exec"), {"__name__": "__main__", "__file__": str(script)})
