"""Upgrades each nation from ledger 42 under load, with kills, pauses and lost disks in the middle, and checks every answered order.

Usage: BOREAL_42=OLD_PROGRAM upgrade_kills.py PROGRAM SEED
"""
import random
import shutil
import signal
import sys
import threading
import time
from typing import Any

from ops import say, stamp, until, verdict
from releases import Upgradable


def send(a: Upgradable, nation: int, saved: dict[str, Any], denied: list[str], done: threading.Event) -> None:
    """Runs one desk, which reads each answered order back at any replica."""
    while not done.wait(0.02):
        id = "o-%d" % random.getrandbits(60)
        request = {"id": id, "satellite": random.randrange(4), "acknowledge": "in_turn", "duration_s": random.choice([4, 4, 4, 30]),
                   "not_before": stamp(a.true_time() + random.randrange(14400, 90000))}
        order = a.api(nation, "POST", "/v1/orders", request, replica=random.randrange(3), timeout=0.7)[1]
        if "state" in order:
            saved[id] = order.get("serial"), order.get("window")
            if a.api(nation, "GET", "/v1/orders/" + id, replica=random.randrange(3), timeout=0.7)[0] == 404:
                denied.append(id)


def upgrade(a: Upgradable, nation: int, dice: random.Random) -> None:
    """Begins an upgrade, and disturbs it. At most one replica loses its disk, or gets an older one."""
    names, odd, fate = a.names(nation), dice.randrange(3), dice.choice(["sound", "empty", "old", "paused", "forgotten"])
    say("nation", nation, ": replica", odd, "is", fate)
    older, program = f"{a.root}/older-{nation}", a.path("programs", "satellite-0", "boreal")
    a.processes[names[odd]].send_signal(signal.SIGSTOP)
    shutil.copytree(a.data(nation, odd), older)
    a.processes[names[odd]].send_signal(signal.SIGCONT)
    time.sleep(2)
    a.switch(nation)
    if fate == "forgotten":
        a.install(program, names[odd])
    threading.Thread(target=a.api, args=(nation, "POST", "/v1/upgrade", {"restarts": 0}), daemon=True).start()
    for turn in range(dice.randrange(1, 5)):
        time.sleep(dice.random() * dice.choice([0.03, 0.2, 0.8]))
        victims = {*dice.sample(names, dice.randrange(1, 4)), *([names[odd]] if turn == 0 else [])}
        a.stop(*victims)
        if turn == 0 and fate in ("empty", "old"):
            shutil.rmtree(a.data(nation, odd))
            if fate == "old":
                shutil.move(older, a.data(nation, odd))
        a.revive(nation)
    if fate == "paused":
        time.sleep(dice.random() / 2)
        a.processes[names[odd]].send_signal(signal.SIGSTOP)
    time.sleep(3)
    a.processes[names[odd]].send_signal(signal.SIGCONT)
    a.switch(nation)


def main() -> None:
    """Compares each nation's answers with its list."""
    a, dice = Upgradable(nations=3, stations=3, satellites=4, replicas=3, speed=20), random.Random(int(sys.argv[2]))
    for nation in range(a.nations):
        saved: dict[str, Any] = {}
        denied: list[str] = []
        done = threading.Event()
        desks = [threading.Thread(target=send, args=(a, nation, saved, denied, done), daemon=True) for _ in range(3)]
        for desk in desks:
            desk.start()
        time.sleep(1)
        upgrade(a, nation, dice)
        if not until(lambda: not a.revive(nation) and a.ready(nation, 1), 40):
            verdict(1, "it stays down: %s" % [(a.api(nation, "GET", "/readyz", replica=r), a.tail(name)) for r, name in enumerate(a.names(nation))])
        if a.json(nation, "upgrade")["ledger"] == 42:
            verdict(1, "it is still on ledger 42")
        done.set()
        for desk in desks:
            desk.join()
        for replica in range(3):
            listed = {o["id"]: (o.get("serial"), o.get("window")) for o in a.items(nation, "/v1/orders", replica=replica)}
            if wrong := denied + [id for id, answer in saved.items() if listed.get(id) != answer] + sorted(a.panics()):
                verdict(1, "denied, lost, changed or panicked: %s" % wrong[:5])
        say(len(saved), "orders stand")
    verdict(0, "every nation upgraded, with every order")


if __name__ == "__main__":
    main()
