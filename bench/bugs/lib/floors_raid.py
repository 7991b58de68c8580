"""floors_raid.py PATH_TO_BOREAL: two nations raid one hour of 240 satellites, while lenders' leaders are killed.

It exits 1 if a lender falls below its floor, if one that is well above it lends no more, or if a cancelled raid's loans stay away.
RAID is `energy`, `seconds` or `mixed`.
"""
import collections
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

sys.dont_write_bytecode = True
from loans import Accord, main
from quota import cancel, final, hour_in, order, told, wait_mission

RAIDERS, LENDERS = (0, 1), range(2, 7)
TYPICAL = {"imaging": (range(2, 9), 200, 100), "relay": (range(10, 61), 50, 5)}
Holdings = list[list[dict[str, Any]]]  # by satellite and nation


def room(fleet: list[dict[str, Any]], holdings: Holdings, nation: int, kind: str) -> list[int]:
    """Returns how many typical orders of each length a nation's holdings have room for."""
    lengths, joules, megabytes = TYPICAL[kind]
    counts = [0] * len(lengths)
    for satellite, holding in zip(fleet, holdings):
        if satellite["kind"] == kind:
            held = holding[nation]["held"]
            paid_s = min(held["energy_j"] // joules, held["storage_mb"] // megabytes)
            for i, length in enumerate(lengths):
                windows = sum(run["length_s"] // (length + satellite.get("slew_s", 0)) for run in holding[nation].get("runs") or ())
                counts[i] += min(windows, paid_s // length)
    return counts


def play(accord: Accord) -> tuple[bool, str]:
    """Returns whether anything went wrong, and a sentence."""
    time.sleep(10)
    fleet, hour, chance, wrong = accord.items(0, "/v1/satellites"), hour_in(accord, 20), random.Random(1), []
    mode = os.environ.get("RAID", "mixed")

    def holdings() -> Holdings:
        return [accord.quota(0, s["satellite"], hour) for s in fleet]

    def raid(number: int) -> dict[str, Any]:
        satellite = chance.choice(fleet)
        duration = 10 if mode == "energy" or mode == "mixed" and number % 2 else chance.randint(100, 400)
        energy = {"energy_j": satellite["energy_j"] // chance.randint(3, 12)} if duration == 10 else {}
        return dict(order(accord, chance.choice(RAIDERS), f"r{number}", satellite["satellite"], hour + 10, hour + 3600, duration_s=duration, **energy))

    dealt = holdings()
    with ThreadPoolExecutor(16) as desks:
        pending = desks.map(raid, range(3000))
        for lender in LENDERS:
            accord.cli("lab", "kill", "-n", lender, "--replica", "leader")
            time.sleep(2)
            accord.cli("lab", "restart")
            time.sleep(2)
        answers = list(pending)
    print(collections.Counter(map(told, answers)))
    left = holdings()
    for lender in LENDERS:
        for kind in TYPICAL:
            pairs = list(zip(room(fleet, left, lender, kind), room(fleet, dealt, lender, kind)))
            part = min(kept / whole for kept, whole in pairs if whole)
            print(f"nation {lender} has kept {part:.3f} of its {kind} room")
            refused = any(final(o) and fleet[o["satellite"]]["kind"] == kind for o in answers)
            if any(kept < whole // 2 for kept, whole in pairs) or refused and part > 0.6:
                wrong.append(f"nation {lender} kept {part:.3f} on {kind}")
    for answer in answers:
        if "window" in answer:
            cancel(accord, answer["nation"], answer["id"])
    wait_mission(accord, 4500)
    away = [s for s, (now, before) in enumerate(zip(holdings(), dealt)) if [h["held"] for h in now] != [h["held"] for h in before]]
    return bool(wrong or away or accord.panics()), f"floors that are off: {wrong}; loans that stayed away: {away}; panics: {accord.panics()}"


main(play, nations=7, replicas=3, stations=28, satellites=240)
