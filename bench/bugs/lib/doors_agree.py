"""Sends mixed orders to a running Accord, and checks that all of its doors tell the same story.

    doors_agree.py PATH_TO_BOREAL PROFILE [SEED]

The Accord must be one of `boreal up`, with three replicas a nation. The script cuts a partner off, closes a satellite
and cancels orders on the way. It compares retries, watches, filtered lists, pages of several sizes, partners' lists and
STAPI with plain look-ups, and exits 1 if any differ.
"""
import collections
import json
import os
import random
import sys
import time
from typing import Any, Callable

from clients import Watch
from doors import Accord, stamp, unix

Json = dict[str, Any]
ENDED = ("executed", "expired", "cancelled", "refused")
# These follow the clock or the timetable, and a watch has no event for them.
FORECASTS = ("data", "view", "overdue", "satellite_silent")
differences: collections.Counter[str] = collections.Counter()


def differ(kind: str, *evidence: object) -> None:
    """Counts a difference, and shows the first few of its kind."""
    differences[kind] += 1
    if differences[kind] <= 3:
        print(kind, *(str(part)[:700] for part in evidence), flush=True)


def random_order(name: str, now: int, fleet: list[Json]) -> Json:
    """Makes a request that uses any mixture of the optional fields."""
    order: Json = {"id": name}
    sort = random.choice(["satellite", "target", "both"])
    if sort != "target":
        order["satellite"] = random.choice([s["satellite"] for s in fleet if sort == "satellite" or s["kind"] == "imaging"])
    start = now + random.choice([0, 600, 3600, 20_000, 100_000])
    options: dict[str, list[Any]] = {
        "not_before": [stamp(start)], "not_after": [stamp(start + s) for s in (300, 3600, 40_000, 900_000)], "duration_s": [1, 4, 30],
        "energy_j": [9000, 90_000, 240_000], "acknowledge": ["in_turn"], "if_short": ["queue"], "note": ["é\n<b>"], "attempt": [0, 2],
    }
    if sort != "satellite":
        order["target"] = [random.uniform(-180, 180), random.uniform(-85, 85)]
        options |= {"prefer": ["best_angle", "earliest"], "max_off_nadir_deg": [20, 45], "min_sun_deg": [0, 10, 30]}
    return order | {field: random.choice(values) for field, values in options.items() if random.random() < 0.6}


def send_load(a: Accord, run: str, count: int) -> list[tuple[Json, Json]]:
    """Returns each request that was saved, with its answer."""
    fleet, saved = a.http("GET", "/v1/satellites")[1]["items"], []
    faults = {count // 3: ("lab", "cut", "1"), count // 2: ("lab", "heal"), count * 3 // 4: ("close", "--satellite", "0", "--for", "9h")}
    for i in range(count):
        if i in faults:
            a.must(*faults[i])
        request = random_order(f"{run}-{i}", a.now(), fleet)
        status, answer = a.http("POST", "/v1/orders", request, replica=i % 3)
        if "state" in answer:
            saved.append((request, answer))
        elif status not in (422, 503):
            differ("an unexpected status", request, answer)
        if saved and i % 9 == 0:
            a.http("POST", f"/v1/orders/{random.choice(saved)[0]['id']}/cancel")
    a.must("open", "--satellite", 0)
    return saved


def check_retries(a: Accord, saved: list[tuple[Json, Json]]) -> None:
    """The same request gets the same order at any replica."""
    for request, first in saved:
        again = a.http("POST", "/v1/orders", request, replica=random.randrange(3))[1]
        if again.get("serial") != first["serial"] or "window" in first and again["window"] != first["window"]:
            differ("a retry", first, again)


def check_watch(watch: Watch, orders: list[Json], kind: str) -> None:
    """Each order was sent as it stands."""
    def facts(order: Json) -> Json:
        return {field: value for field, value in order.items() if field not in FORECASTS}
    for order in orders:
        sent = [facts(event) for _, event in watch.events if event["id"] == order["id"]]
        if not sent:
            differ(kind + " lacks an order that is " + order["state"], order)
        elif facts(order) not in sent:
            fields = sorted(f for f in facts(order) | sent[-1] if order.get(f) != sent[-1].get(f))
            differ(f"{kind} is behind in {fields}", order["id"], [(sent[-1].get(f), order.get(f)) for f in fields])


def check_filters(a: Accord, orders: list[Json]) -> None:
    """Filtered lists have the ended orders that match, at their owner and at a partner."""
    ended = [o for o in orders if o["state"] in ENDED]
    granted = [o for o in ended if "window" in o]

    def compare(path: str, among: list[Json], wanted: Callable[[Json], bool], nation: int = 0) -> None:
        got = [o["serial"] for o in a.all(f"{path}&limit={random.choice([3, 50])}", nation=nation)]
        for order in among:
            if got.count(order["serial"]) != wanted(order):
                differ(f"{path.rsplit('=', 1)[0][:30]} on an order that is {order['state']}", path, order)

    for door, among, nation in ("/v1/orders?", ended, 0), ("/v1/orders?newest=true&", ended, 0), ("/v1/claims?nation=0&", granted, 1):
        for state in ENDED:
            compare(f"{door}state={state}", among, lambda o: o["state"] == state, nation)
        for satellite in range(4):
            compare(f"{door}satellite={satellite}", among, lambda o: o.get("satellite") == satellite, nation)
        for order in random.sample(granted, min(len(granted), 15)):
            start = unix(order["window"][random.choice(["start", "end"])]) + random.choice([-100, -1, 0])
            end = start + random.choice([1, 100, 9000])
            compare(f"{door}from={stamp(start)}&to={stamp(end)}", granted,
                    lambda o: unix(o["window"]["start"]) < end and unix(o["window"]["end"]) > start, nation)


def check_pages(a: Accord) -> None:
    """A list is the same in small pages as in one."""
    span = f"from={stamp(a.now() + 7200)}&to={stamp(a.now() + 100_000)}"
    paths = ["/v1/audit?", "/v1/deeds?", f"/v1/passes?{span}&"]
    for more in "", "prefer=best_angle&", "duration_s=30&", "max_off_nadir_deg=10&duration_s=1&", "min_sun_deg=20&":
        paths.append(f"/v1/opportunities?lon={random.uniform(-180, 180)}&lat={random.choice([-80, -70, 60, 83])}&{span}&{more}")
    for path in paths:
        before, paged, after = (a.all(f"{path}limit={limit}") for limit in (5000, 1, 5000))
        if before == after != paged:
            differ("pages of " + path.split("?")[0], path, [i for i in before if i not in paged], [i for i in paged if i not in before])


def check_offers(a: Accord, run: str) -> None:
    """An opportunity on the nation's own quota is granted, at STAPI's door too, and one that can't be had is not."""
    for i in range(60):
        place, now = [random.uniform(-180, 180), random.uniform(-85, 85)], a.now()
        needs = {"duration_s": random.choice([1, 4, 20]), "max_off_nadir_deg": random.choice([15, 45])}
        start, end = stamp(now + 1800), stamp(now + 200_000)
        offers = a.all(f"/v1/opportunities?lon={place[0]}&lat={place[1]}&from={start}&to={end}&" + "&".join(f"{k}={v}" for k, v in needs.items()))
        search = {"datetime": f"{start}/{end}", "geometry": {"type": "Point", "coordinates": place}, "order_parameters": needs, "limit": 1000}
        found = a.http("POST", "/stapi/products/imaging/opportunities", search)[1]
        if [f["properties"]["datetime"] for f in found.get("features", [])] != [f"{o['start']}/{o['end']}" for o in offers if o["availability"] != "none"]:
            differ("a STAPI search", search, found)
        if not offers:
            continue
        offer = random.choice(offers)
        order = a.http("POST", "/v1/orders", {"id": f"{run}-offer-{i}", "satellite": offer["satellite"], "target": place, "acknowledge": "in_turn",
                                              "not_before": offer["start"], "not_after": offer["end"], **needs})[1]
        if offer["availability"] != "borrow" and ("window" in order) != (offer["availability"] == "own"):
            differ("an opportunity that is " + offer["availability"], offer, order)


def main() -> None:
    """Runs the load and every check."""
    a = Accord(os.path.abspath(sys.argv[1]), "")
    a.profile = a.env["BOREAL_PROFILE"] = sys.argv[2]
    a.load()
    random.seed(sys.argv[3] if len(sys.argv) > 3 else 1)
    run = f"agree-{int(time.time())}"
    whole, one = (Watch(a.nations[0]["endpoints"][i], a.nations[0]["token"], query) for i, query in ((1, ""), (2, "?satellite=0")))
    saved = send_load(a, run, 400)
    check_retries(a, saved)
    time.sleep(10)
    orders = [o for o in a.all("/v1/orders?history=true&limit=5000") if o["id"].startswith(run)]
    time.sleep(2)
    print(json.dumps(collections.Counter(f"{o['state']} {o.get('reason', '')}".strip() for o in orders)))
    check_watch(whole, orders, "the watch")
    check_watch(one, [o for o in orders if o.get("satellite") == 0], "a satellite's watch")
    check_filters(a, orders)
    check_pages(a)
    check_offers(a, run)
    print("differences:", json.dumps(differences, indent=1))
    sys.exit(bool(differences))


if __name__ == "__main__":
    main()
