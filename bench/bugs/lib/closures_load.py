"""closures_load.py PATH_TO_BOREAL: desks order while closures, rulings, a retirement and faults cross.

SEED and DURATION_S set the run. It exits 1 if the checks of council.py, or those here, find a broken promise.
"""
import os
import random
import sys
import threading
import time

sys.dont_write_bytecode = True
os.environ.setdefault("LIMIT_S", "500")
from council import Desks, check, mandate_key, revoked_on
from ops import Up, program, say, seconds, stamp, until, verdict

NATIONS, STATIONS, SATELLITES = 4, 12, 6
SEED = int(os.environ.get("SEED", "1"))


def vote_for_all(accord: Up) -> None:
    """Has each nation vote for whatever is open."""
    for nation in range(NATIONS):
        for path in "/v1/motions", "/v1/fleet-changes":
            for item in accord.api(nation, "GET", path, timeout=1)[1].get("items", []):
                if not item.get("carried") and not item.get("failed"):
                    accord.api(nation, "POST", f"{path}/{item['id']}/votes", timeout=2)


def administer(accord: Up, desks: Desks, end: float) -> None:
    """Closes, opens, revokes, reinstates, changes keys and retires, at random."""
    chance, step = random.Random(SEED), 0
    while time.time() < end:
        time.sleep(chance.uniform(0.3, 1.5))
        step += 1
        what, (nation, other) = chance.random(), chance.sample(range(NATIONS), 2)
        subject = chance.choice([f"satellites/{chance.randrange(SATELLITES)}", f"stations/{chance.randrange(STATIONS)}"])
        start = desks.now() + chance.randrange(7200)
        words: list[object] = []
        if what < 0.6:
            verb, body = ("close", dict(start=stamp(start), end=stamp(start + chance.randint(600, 7200)), reason="work")) if what < 0.35 else ("open", {})
            for speaker in range(NATIONS):
                accord.api(speaker, "POST", f"/v1/{subject}/{verb}", body, timeout=1)
        elif what < 0.68:
            words = ["motion", "revoke", other, "--satellites", chance.choice([f"0-{SATELLITES - 1}", str(chance.randrange(SATELLITES))])]
        elif what < 0.88:
            words = ["motion", "grant", other, "--reinstates"]
        elif what < 0.97:
            words = ["motion", "grant", other, "--key", mandate_key(accord, other, f"key{step}")]
        else:
            words = ["fleet", "retire", chance.randrange(2), "--at", stamp(start)]
        if words:
            say(*words[:3], accord.cli(nation, *words, "--timeout", "2s", check=False).returncode)
        vote_for_all(accord)


def break_things(accord: Up, end: float) -> None:
    """Causes one fault at a time, and mends it."""
    chance = random.Random(-SEED - 1000)
    while time.time() < end:
        time.sleep(chance.uniform(1, 4))
        nation, other = map(str, chance.sample(range(NATIONS), 2))
        replica = ["-n", nation, "--replica", chance.choice(["leader", "all"])]
        fault, cure = chance.choice([(["cut", nation], "heal"), (["cut", nation, other, "--link"], "heal"), (["kill", *replica], "restart"),
                                     (["pause", *replica], "resume"), (["kill", "--satellite", str(chance.randrange(SATELLITES))], "restart")])
        try:
            accord.lab(*fault)
            say(*fault)
        except RuntimeError as error:
            say(error)
        time.sleep(chance.choice([0.3, 2, 6, 10]))
        accord.lab(cure)


def play(accord: Up) -> list[str]:
    """Returns the names of the checks that failed."""
    time.sleep(5)
    desks, end = Desks(accord, SEED), time.time() + int(os.environ.get("DURATION_S", "120"))
    faults = threading.Thread(target=break_things, args=(accord, end))
    faults.start()
    administer(accord, desks, end)
    faults.join()
    desks.stop()
    for nation in range(NATIONS):
        accord.ready(nation)
    for nation in range(NATIONS):
        until(lambda: vote_for_all(accord), 2, 0.5)
        if revoked_on(accord, nation):
            accord.cli((nation + 1) % NATIONS, "motion", "grant", nation, "--reinstates")
    until(lambda: vote_for_all(accord), 2, 0.5)
    broken = list(check(accord, desks))
    for path in "/v1/blackouts", "/v1/outages":
        if not until(lambda: len({str(accord.api(nation, "GET", path)[1]) for nation in range(NATIONS)}) == 1, 3):
            broken.append(f"{path} differs: {[accord.api(nation, 'GET', path)[1] for nation in range(NATIONS)]}")
    retired = {s["satellite"]: seconds(s["retired_at"]) for s in accord.api(0, "GET", "/v1/satellites")[1]["items"] if "retired_at" in s}
    for nation in range(NATIONS):
        for order in accord.items(nation, "/v1/orders"):
            last = seconds(order["window"]["end"] if "window" in order else order["not_after"])
            if order.get("reason") == "retired" and last <= retired.get(order["satellite"], last):
                broken.append(f"untrue retired: {order}")
    return broken


running = Up(program(), nations=NATIONS, stations=STATIONS, satellites=SATELLITES, replicas=3, speed=300)
try:
    found = play(running)
finally:
    running.down()
verdict(int(bool(found)), f"{len(found)} checks failed {found[:5]}")
