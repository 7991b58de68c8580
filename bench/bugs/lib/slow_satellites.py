"""slow_satellites.py PATH_TO_BOREAL: orders, cancels and blackouts, while satellites' disks are slow or hang, and satellites are killed.

It checks each order's ending against the satellites' logs and the times of the kills. It exits 1 if a check fails.
"""
import collections
import json
import os
import random
import shlex
import sys
import tempfile
import time
from typing import Any

sys.dont_write_bytecode = True
from loans import Accord, main, secs, stamp

NATIONS, SATELLITES, SPEED = 3, 6, 200
LOAD_S, CALM_S = float(os.environ.get("LOAD_S", 100)), 50
Record = dict[str, Any]


def set_disks(*rules: Record) -> None:
    """Replaces the rules of faulty_disk.py."""
    with open(RULES + ".new", "w") as file:
        json.dump(rules, file)
    os.rename(RULES + ".new", RULES)


def load(accord: Accord, chance: random.Random) -> list[list[int]]:
    """Sends the requests and makes the faults. It returns when each satellite was killed."""
    pilots = {o["satellite"]: o["pilot"] for o in accord.items(0, "/v1/orbits")}
    kills: list[list[int]] = [[] for _ in range(SATELLITES)]
    sent, end, fault_at = 0, time.time() + LOAD_S, 0.0
    while time.time() < end:
        now, nation, satellite = accord.now(), sent % NATIONS, chance.randrange(SATELLITES)
        accord.order(nation, id=f"o{sent}", satellite=satellite, duration_s=chance.choice([4, 10, 40]), acknowledge="in_turn",
                     not_before=now + chance.randrange(3000), not_after=now + 4000)
        sent += 1
        if chance.random() < 0.1:
            earlier = max(sent - chance.randrange(1, 200), 0)
            accord.call(earlier % NATIONS, "POST", f"/v1/orders/o{earlier}/cancel")
        if chance.random() < 0.01:
            blackout = dict(start=stamp(now + 600), end=stamp(now + 1200), reason="manoeuvre")
            accord.call(pilots[satellite], "POST", f"/v1/satellites/{satellite}/close", blackout)
        if time.time() > fault_at:
            kills[satellite].append(accord.now())
            accord.cli("lab", "restart", "--satellite", satellite)
            set_disks(dict(calls=chance.choice([["sync"], ["sync", "write"]]), path="satellite", do=chance.choice([0.05, 0.3, 1, "hang"])))
            fault_at = time.time() + 5
        time.sleep(0.03)
    set_disks()
    return kills


def check(order: Record, runs: list[Record], loaded: list[Record], kills: list[int]) -> str:
    """Returns what is wrong with a granted order's ending, if anything."""
    start = secs(order["window"]["start"])
    if len(runs) > 1:
        return "ran twice"
    if "ran" not in order:
        return "has not ended"
    if order["ran"] in ("yes", "no") and bool(runs) != (order["ran"] == "yes"):
        return "its log says otherwise"
    # A kill takes the last lines of the log with it, so a boot that had the order as its window opened may have run it.
    lost = [e["boot"] for e in loaded if e["at"] < start and start < min((k for k in kills if k >= e["at"]), default=0)]
    if runs and lost and runs[0]["boot"] not in lost:
        return "ran after an earlier boot may have run it"
    if order["ran"] == "yes" and order.get("data", {}).get("state") == "lost":
        return "its data was lost"
    return ""


def play(accord: Accord) -> tuple[bool, str]:
    """Returns whether any ending is wrong, and a sentence."""
    kills = load(accord, random.Random(os.environ.get("SEED", "1")))
    time.sleep(CALM_S)
    logged = collections.defaultdict(list)
    for satellite in range(SATELLITES):
        for entry in map(json.loads, open(f"{accord.dir}/logs/satellite-{satellite}.jsonl")):
            if "command" in entry:
                logged[entry["event"], entry["nation"], entry["command"]["order"]].append(entry)
    endings: collections.Counter[str] = collections.Counter()
    wrong = [str(panic) for panic in accord.panics()]
    for nation in range(NATIONS):
        for o in accord.items(nation, "/v1/orders?limit=5000"):
            if "window" in o:
                endings[f"{o['state']} {o.get('reason', '')} {o.get('data', {}).get('state', '')}"] += 1
                if why := check(o, logged["executed", nation, o["serial"]], logged["loaded", nation, o["serial"]], kills[o["satellite"]]):
                    wrong.append(f"{o['id']}: {why}")
    print(sum(map(len, kills)), "kills,", len(open(RULES + ".hits").readlines()), "calls held up;", dict(endings))
    return bool(wrong), f"{len(wrong)} wrong endings {wrong[:10]}"


with tempfile.TemporaryDirectory() as folder:
    RULES, wrapper = os.path.join(folder, "rules"), os.path.join(folder, "boreal")
    set_disks()
    faulty = os.path.join(os.path.dirname(os.path.abspath(__file__)), "faulty_disk.py")
    with open(wrapper, "w") as script:
        command = shlex.join([sys.executable, "-S", faulty, RULES, tempfile.gettempdir(), os.path.abspath(sys.argv[1])])
        script.write(f'#!/bin/sh\nexec {command} "$@"\n')
    os.chmod(wrapper, 0o755)
    sys.argv[1] = wrapper
    main(play, nations=NATIONS, stations=15, satellites=SATELLITES, speed=SPEED, extra=("--satellites-per-process", "1"))
