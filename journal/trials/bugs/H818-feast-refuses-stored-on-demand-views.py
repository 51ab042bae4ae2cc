"""Feast can't write an on-demand view with `write_to_online_store=True` to Tarn, and `materialize` fails with it (promise 72). CONTROL=1 uses Feast's SQLite store."""
import sys, warnings
from datetime import datetime, timedelta, timezone
from typing import Any
sys.path[:0] = ["../shared/bugs/lib", "clients/python/src"]
import pandas
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, RepoConfig, ValueType
from feast.on_demand_feature_view import on_demand_feature_view
from feast.types import Int64
from plain import CONTROL, NAME, Plain, verdict
from tarn import TarnError

warnings.simplefilter("ignore")
with Plain(servers=1) as c:
    online = ({"type": "sqlite", "path": str(c.scratch / "online.db")} if CONTROL
              else {"type": "tarn.feast.TarnOnlineStore", "gateways": [c.urls["east"]], "partitions": 1})
    store = FeatureStore(config=RepoConfig(project=NAME, registry=str(c.scratch / "registry.db"), provider="local",
                                           entity_key_serialization_version=3, online_store=online))
    then, day = datetime(2026, 1, 1, tzinfo=timezone.utc), timedelta(days=1)
    rows = pandas.DataFrame({"member": [1, 2], "views": [10, 20], "at": then})
    rows.to_parquet(c.scratch / "rows.parquet")
    member = Entity(name="member", join_keys=["member"], value_type=ValueType.INT64)
    counts = FeatureView(name="counts", entities=[member], schema=[Field(name="views", dtype=Int64)],
                         source=FileSource(path=str(c.scratch / "rows.parquet"), timestamp_field="at"))

    @on_demand_feature_view(entities=[member], sources=[counts], schema=[Field(name="twice", dtype=Int64)], mode="python", write_to_online_store=True)
    def derived(inputs: dict[str, Any]) -> dict[str, Any]:
        return {"twice": [2 * views for views in inputs["views"]]}

    store.apply([member, counts, derived])
    bugs = []
    for name, step in ("materialize", lambda: store.materialize(then - day, then + day)), ("write_to_online_store", lambda: store.write_to_online_store("derived", rows)):
        try:
            step()
        except TarnError as error:
            bugs.append(f"{name} failed: {error}")
    read = store.get_online_features(["derived:twice"], [{"member": 1}, {"member": 2}]).to_dict()["twice"]
    if read != [20, 40]:
        bugs.append(f"the view reads as {read}")
verdict(bugs)
