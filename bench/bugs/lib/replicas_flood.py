"""replicas_flood.py PATH_TO_BOREAL: batches flood three replicas, which are killed, paused, emptied and cut off.

It exits 1 if an answer is lost or changed, grants overlap or overdraw, or a partner lacks one. SEED sets the faults.
"""
import collections
import os
import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

sys.dont_write_bytecode = True
from loans import Accord, main

SATELLITES, DESKS, DURATION_S = 60, 4, 60
Orders = dict[str, dict[str, Any]]


def flood(accord: Accord, desk: int, end: float) -> Orders:
    """Sends each batch until it is answered, and returns the answers."""
    chance = random.Random(desk)
    told: Orders = {}
    while time.time() < end:
        batch = [dict(id=f"d{desk}-{len(told) + i}", satellite=chance.randrange(SATELLITES), duration_s=40 if i == 0 else chance.randint(1, 3)) for i in range(200)]
        while (answer := accord.call(0, "POST", "/v1/batches", {"orders": batch}, replica=chance.randrange(3), timeout=3))[0] != 200:
            if time.time() > end + 30:
                raise RuntimeError(f"a batch was never answered: {answer}")
            time.sleep(0.1)
        told.update((result["order"]["id"], result["order"]) for result in answer[1]["results"])
    return told


def break_things(accord: Accord, end: float) -> None:
    """Causes one fault at a time. Only replica 2 ever loses its disk."""
    chance = random.Random(os.environ.get("SEED", "1"))
    while time.time() < end - 5:
        time.sleep(chance.uniform(1, 3))
        fault, who = chance.choice([("kill", "leader"), ("kill", "all"), ("kill", "2"), ("pause", "leader"), ("cut", "")])
        accord.cli("lab", fault, *(["-n", 0, "--replica", who] if who else [0]))
        time.sleep(chance.choice([0.3, 1, 3]))
        if who == "2":
            shutil.rmtree(os.path.join(accord.dir, "data", "nation-0-replica-2"))
        accord.cli("lab", dict(kill="restart", pause="resume", cut="heal")[fault])


def judge(accord: Accord, told: Orders) -> collections.Counter[str]:
    """Counts what is wrong, by kind."""
    wrong: collections.Counter[str] = collections.Counter()
    for replica in range(3):
        endpoints = accord.nations[0]["endpoints"]
        endpoints.append(endpoints.pop(0))
        listed = {o["id"]: o for o in accord.items(0, "/v1/orders?limit=10000")}
        wrong["lost or changed"] += sum(any(o.get(f) != listed.get(name, {}).get(f) for f in ("serial", "window", "lane_number")) for name, o in told.items())
    grants = sorted((o for o in listed.values() if "window" in o and o.get("ran") != "no"), key=lambda o: (o["satellite"], o["window"]["start"]))
    for first, second in zip(grants, grants[1:]):
        if first["satellite"] == second["satellite"]:
            wrong["overlap"] += first["window"]["end"] > second["window"]["start"]
            wrong["lane order"] += first["lane_number"] >= second["lane_number"]
    fleet = accord.items(0, "/v1/satellites")
    for amount in "energy_j", "storage_mb":
        used: collections.Counter[tuple[int, str]] = collections.Counter()
        for grant in grants:
            used[grant["satellite"], grant["window"]["start"][:13]] += grant[amount]
        wrong["overdrawn"] += sum(total > fleet[satellite][amount] for (satellite, _), total in used.items())
    mirrored = {claim["serial"] for claim in accord.items(1, "/v1/claims?limit=10000")}
    wrong["unknown to a partner"] += sum(grant["serial"] not in mirrored for grant in grants)
    wrong["halts and panics"] += len(accord.panics()) + bool(accord.get(0, "/v1/status").get("halted"))
    print(collections.Counter((o["state"], o.get("reason")) for o in listed.values()))
    return +wrong


def play(accord: Accord) -> tuple[bool, str]:
    """Returns whether anything went wrong, and a sentence."""
    end = time.time() + DURATION_S
    with ThreadPoolExecutor(DESKS) as desks:
        answers = desks.map(lambda desk: flood(accord, desk, end), range(DESKS))
        break_things(accord, end)
        told = {name: answer for some in answers for name, answer in some.items()}
    time.sleep(10)
    wrong = judge(accord, told)
    return bool(wrong), f"{len(told)} answers; wrong: {dict(wrong)}"


main(play, nations=4, replicas=3, stations=12, satellites=SATELLITES, speed=120)
