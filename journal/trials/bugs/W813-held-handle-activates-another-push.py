"""In Python, `dataset.held(A).activate()` serves push B if A has ended meanwhile, and `.abort()` discards B (promise 28).
ABORT=1 shows the second. CONTROL=1 names the push in the call, which is then refused."""
import json, os, sys
sys.path[:0] = ["../shared/bugs/lib", "clients/python/src"]
import tarn
from plain import CONTROL, NAME, Plain, setup, verdict

with Plain(servers=1) as c:
    c.create({"run": "string"}, "--partitions", 1)
    c.push([{"id": "k", "run": "served"}])
    hold = lambda run: json.loads(c.push([{"id": "k", "run": run}], "--hold", "--json").stdout)["push"]
    dataset = tarn.Client(c.urls["east"]).records(NAME)
    checked = hold("checked")
    trial = dataset.held(checked)
    setup(trial.get("k").value == {"run": "checked"}, "the held push didn't read")
    dataset.abort(checked)  # The job is run again while its first push is checked.
    unchecked = hold("unchecked")
    try:
        (trial.abort if os.environ.get("ABORT") == "1" else trial.activate)(*[checked] * CONTROL)
    except tarn.TarnError as error:
        print("refused:", error)
    bugs = []
    if (served := dataset.get("k").value) != {"run": "served"}:
        bugs.append(f"the handle of the checked push made the dataset serve {served}")
    else:
        try:
            dataset.held(unchecked).get("k")
        except tarn.TarnError as error:
            bugs.append(f"the handle of one push discarded another: {error}")
verdict(bugs)
