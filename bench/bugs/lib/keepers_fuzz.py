"""Sends orders while stations fail and change, then takes the replicas' disks, and looks for every answer in the new life.

Usage: keepers_fuzz.py PATH_TO_BOREAL SEED [upgrade]
With `upgrade`, $BOREAL_42 founds the Accord, and the nation is upgraded under load.
"""
import itertools
import random
import shutil
import signal
import sys
import threading
import time
from typing import Any

from keepers import Keepers
from ops import need, program, release, say, stamp, until, verdict

DICE = random.Random(sys.argv[2])
ANSWERS: dict[str, dict[str, Any]] = {}
DONE = threading.Event()


def desk(a: Keepers, number: int, not_before: str) -> None:
    """Orders and cancels at one replica, and keeps the last answer for each id."""
    for count in itertools.count():
        if DONE.wait(0.02):
            return
        id = f"desk-{number}-{count}"
        body = {"id": id, "satellite": count % 2, "duration_s": 4, "not_before": not_before}
        code, answer = a.api(0, "POST", "/v1/orders", body, replica=number % 3)
        if 200 <= code < 300:
            ANSWERS[id] = answer
            if count % 3 == 0 and (reply := a.api(0, "POST", f"/v1/orders/{id}/cancel"))[0] == 200:
                ANSWERS[id] = reply[1]


def start_listed(a: Keepers, name: str) -> None:
    """Starts a station with the newest roster."""
    shutil.copy(a.path("charter.yaml"), a.path("saved.yaml"))
    a.cli(0, "roster", "save", a.path("saved.yaml"))
    a.install(a.binary, name)
    a.start(name, charter="saved.yaml")


def serves(a: Keepers) -> bool:
    """Reports whether orders and a fresh reading of the stations are answered."""
    time.sleep(0.7)
    before = len(ANSWERS)
    return until(lambda: len(ANSWERS) > before + 6 and a.api(0, "GET", "/v1/orders/none")[0] in (404, 409), 12)


def disturb(a: Keepers, kind: str, step: int) -> bool:
    """Brings about one fault or change, and mends it. Reports whether the nation served meanwhile."""
    name, address = DICE.choice(a.own), f"127.0.0.1:{a.port + 36 + step}"
    if kind == "leader":
        name = a.names(0)[a.leader()]
    if kind in ("kill", "leader"):
        a.stop(name)
    elif kind == "wipe":
        a.wipe(name)
    elif kind == "old":
        a.copy_disks(f"step-{step}", name)
        time.sleep(1)
        a.wipe(name)
        shutil.move(f"{a.root}/step-{step}/{name}", a.path("data", name))
    elif kind == "pause":
        a.processes[name].send_signal(signal.SIGSTOP)
    elif kind == "move":
        a.stop(name)
        a.cli(0, "roster", "change-station", name.split("-")[1], "--address", address)
    elif kind == "remove" and len(a.own) > 3:
        need(lambda: a.remove(name).returncode == 0, 10, "a removal")
        a.own.remove(name)
    else:
        title, key = f"Added-{step}", a.path("keys", f"added-{step}.key")
        a.cli(0, "roster", "add-station", title, "--lon", step, "--lat", 70, "--address", address, "--key", a.new_key(key))
        name = next(f"station-{s['station']}" for s in a.api(0, "GET", "/v1/stations")[1]["items"] if s["name"] == title)
        a.args[name] = ["station", "--station", title, "--key", key]
        a.own.append(name)
        start_listed(a, name)
    served = serves(a)
    a.processes[name].send_signal(signal.SIGCONT)
    if not a.alive(name):
        start_listed(a, name)
    return served and serves(a) and a.ready(0)


def main() -> None:
    """Ends with a minority of the stations down since before the last orders, and another down after them."""
    upgrades = "upgrade" in sys.argv
    a = Keepers(release(42) if upgrades else program(), speed=20)
    a.free_centre()
    a.cli(0, "backup", a.root + "/backup")
    desks = [threading.Thread(target=desk, args=(a, n, stamp(a.now() + 10 * 3600)), daemon=True) for n in range(3)]
    for thread in desks:
        thread.start()
    if upgrades:
        time.sleep(5)
        a.binary = program()
        a.install(a.binary, *a.names(0))
        a.cli(0, "upgrade", "apply")
    wrong = []
    for step in range(20):
        kind, began = DICE.choice(["kill", "leader", "wipe", "old", "pause", "move", "remove", "remove", "add"]), time.time()
        if not disturb(a, kind, step):
            wrong.append(f"stopped at step {step}, {kind}: {a.api(0, 'GET', '/readyz')}")
        say(kind, f"{time.time() - began:.1f} s", len(ANSWERS))
    time.sleep(4)
    DICE.shuffle(a.own)
    few = (len(a.own) - 1) // 2
    a.stop(*a.partners, *a.own[:few])
    a.copy_disks("old")
    time.sleep(3)
    a.stop(*a.names(0), *a.own[-few:])
    DONE.set()
    for name in a.own[:few]:
        a.start(name, charter="saved.yaml")
    ending = DICE.choice(["old", "empty", "backup", "folder"])
    if ending == "old":
        a.put_back("old")
    elif ending == "empty":
        a.found_again()
    else:
        shutil.move(a.data(0, DICE.randrange(3)), a.root + "/folder")
        a.wipe(*a.names(0))
        a.restore(0, f"{a.root}/{ending}")
        a.start(*a.names(0))
    a.start(*a.partners)
    a.new_life(0, [1, 2])
    shown = {order["id"]: order for order in a.items(0, "/v1/orders")}
    for id, told in ANSWERS.items():
        now = shown.get(id, {})
        if any(told.get(field) != now.get(field) for field in ("serial", "window")) or told["state"] == "cancelled" != now["state"]:
            wrong.append(f"{id} was {told['state']}, and is {now.get('state')}")
    verdict(int(bool(wrong)), f"{ending}: {len(ANSWERS)} answers, {len(wrong)} faults {wrong[:5]}")


if __name__ == "__main__":
    main()
