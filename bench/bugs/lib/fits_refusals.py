"""Repeats requests whose right answers are known, at real speed, while chosen processes run in fits and starts.

Usage: fits_refusals.py BOREAL SEED SECONDS [faults]

Each order fits the nation's own quota or an idle partner's, and is cancelled once granted, so none may get a final refusal.
No search or list of passes may shrink.
With `faults`, replicas and stations are also restarted, some with empty disks, and links are cut.
"""
import collections
import itertools
import random
import shutil
import sys
import threading
import time

from fits import family, freeze, matching
from loans import Accord, brief, main, stamp
from quota import blocks, final, hour_in, relays
from record_load import Json, spawn

DICE = random.Random(sys.argv[2])


def disturb(accord: Accord) -> str:
    """Stops and continues some processes a few times, and says which."""
    fault = DICE.choice(["leader", "all", "disk", "station", "cut"]) if "faults" in sys.argv else ""
    nation = DICE.choice([0, 0, 1])
    if fault in ("leader", "all"):
        accord.cli("lab", "restart", "-n", nation, "--replica", fault)
    elif fault == "cut":
        accord.cli("lab", "cut", nation)
    elif fault:
        accord.cli("lab", "kill", *(("-n", nation, "--replica", 2) if fault == "disk" else ("--station", nation)))
        shutil.rmtree(f"{accord.dir}/data/" + (f"nation-{nation}-replica-2" if fault == "disk" else f"station-{nation}"))
        accord.cli("lab", "restart")
    who = DICE.choice(["", "", "nation-0-replica", "nation-1-replica", "station-", "-replica-"])
    stop, run = DICE.choice([0.35, 0.9, 1.4, 2.5, 4, 11, 0.35, 2.5, 33]), DICE.choice([0.01, 0.05, 0.15, 0.4])
    for _ in range(max(1, int(8 / (stop + run)))):
        freeze(matching(family(accord.up.pid), who), stop)
        time.sleep(run)
    accord.cli("lab", "heal")
    time.sleep(5)
    return f"{fault} at {nation}, then {who or 'all'} stopped for {stop} s and run for {run} s"


def play(accord: Accord) -> tuple[bool, str]:
    """Returns whether an answer was wrong, and a sentence."""
    hour, names, over = hour_in(accord, 30), itertools.count(), threading.Event()
    seen, wrong = collections.Counter[str](), list[str]()

    def submit(request: Json) -> Json:
        name, got = f"o{next(names)}", Json()
        while "state" not in got:
            got = accord.order(0, id=name, acknowledge="in_turn", **request)[1]
            time.sleep(0.05)
        while "window" in got and accord.call(0, "POST", f"/v1/orders/{name}/cancel")[0] != 200:
            time.sleep(0.05)
        return got

    def desk(requests: list[Json]) -> None:
        turns = itertools.cycle(requests)
        while not over.wait(0.1):
            got = submit(next(turns))
            seen[got.get("reason", "granted")] += 1
            if final(got):
                wrong.append(str(brief(got)))

    def read(path: str) -> set[str] | None:
        search = dict(datetime=f"{stamp(hour)}/{stamp(hour + 36000)}", geometry=dict(type="Point", coordinates=[19, 70]), limit=100)
        status, got = accord.call(0, *(("POST", path, search) if "stapi" in path else ("GET", path, None)), replica=random.randrange(3))
        if status != 200:
            return None
        return {f["properties"]["datetime"] for f in got["features"]} if "stapi" in path else {p["start"] for p in got["items"]}

    def reader(path: str, first: set[str]) -> None:
        while not over.wait(0.1):
            if (now := read(path)) is not None:
                seen[path[:10] + (" shrank" if first - now else " whole")] += 1
                if first - now and "faults" not in sys.argv:
                    wrong.append(path)

    own = [dict(satellite=s, not_before=hour, not_after=hour + 3600) for s in range(4)]
    places = [dict(target=[19, 70], not_before=hour, not_after=hour + 36000, prefer=p) for p in ("earliest", "best_angle")]
    lent = [dict(satellite=relay, not_before=start + 9, not_after=start + 13)
            for lender in (1, 2, 3) for relay in relays(accord) for h in range(40)
            for start, _ in blocks(accord, lender, relay, hour + h * 3600)[1:4]]
    DICE.shuffle(lent)
    kinds: list[list[Json]] = [own, places, lent]
    threads = [spawn(desk, [r for r in kind if kind is lent or "window" in submit(r)]) for kind in kinds]
    threads += [spawn(reader, path, read(path)) for path in ("/stapi/products/imaging/opportunities", "/v1/passes?satellite=3&limit=20")]
    end = time.monotonic() + int(sys.argv[3])
    while time.monotonic() < end:
        print(disturb(accord), dict(seen), flush=True)
        seen.clear()
    over.set()
    for thread in threads:
        thread.join(30)
    return bool(wrong or accord.panics()), f"{len(wrong)} wrong answers: {list(dict.fromkeys(wrong))[:4]}"


main(play, nations=4, replicas=3, speed=1)
