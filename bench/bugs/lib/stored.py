"""Has an earlier release store orders and settings under load, and checks that the program under test opens them whole.

Usage: BOREAL_40=OLD_PROGRAM ... BOREAL_44=OLD_PROGRAM stored.py PROGRAM [LEDGER WAY]

The ways are `drained` and `killed` (a folder of `boreal up`), `backup`, `folder` (a restore from a killed replica's), and `in-turn` (each nation runs
`boreal upgrade apply` under load). With no ledger it tries every way for each release that is set.
"""
import collections
import glob
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from ops import Accord, Hand, Up, need, program, release, say, stamp, until, verdict

SIZE = {"nations": 4, "stations": 12, "satellites": 4, "replicas": 3, "speed": 120}
ENDED = ("executed", "expired", "cancelled")
Orders = dict[tuple[int, str], dict[str, Any]]


class Desks:
    """One desk for each nation, which keeps the last answer about each order, and the longest wait for one."""

    def __init__(self, a: Accord) -> None:
        self.a, self.done = a, threading.Event()
        self.answers: Orders = {}
        self.denied: list[str] = []
        self.longest = 0.0
        self.threads = [threading.Thread(target=self.send, args=(nation, a.now(nation)), daemon=True) for nation in range(a.nations)]
        for thread in self.threads:
            thread.start()

    def send(self, nation: int, start: int) -> None:
        """Sends orders that run soon, borrow, wait in the queue or are cancelled."""
        a, began = self.a, time.time()
        while not self.done.wait(0.08):
            id, asked = "o-%d" % random.getrandbits(60), time.time()
            request = {"id": id, "satellite": random.randrange(a.satellites), "duration_s": random.choice([4, 4, 4, 4, 60]), "note": "note of " + id}
            if random.random() < 0.8:
                request.update(acknowledge="in_turn", not_before=stamp(start + (asked - began) * a.speed + random.randrange(7200, 150000)))
            if random.random() < 0.05:
                request.update(duration_s=3600, if_short="queue", acknowledge="in_turn")
            code, order = a.api(nation, "POST", "/v1/orders", request)
            while (code == 0 or code >= 429) and not self.done.wait(0.05):
                code, order = a.api(nation, "POST", "/v1/orders", request)
            self.longest = max(self.longest, time.time() - asked)
            if code in (400, 422):
                self.denied.append(f"{id} got {order}")
            if "state" not in order:
                continue
            self.answers[nation, id] = order
            code, order = a.api(nation, *(("POST", f"/v1/orders/{id}/cancel") if random.random() < 0.1 else ("GET", f"/v1/orders/{id}")))
            if code == 404:
                self.denied.append(f"{id} got 404")
            elif code == 200:
                self.answers[nation, id] = order

    def stop(self) -> None:
        """Returns once no call is under way."""
        self.done.set()
        for thread in self.threads:
            thread.join()


def administer(a: Accord, ledger: int) -> dict[str, str]:
    """Makes each kind of setting that a release has, and returns the secrets of a live and a revoked token."""
    secrets = {name: a.json(0, "token", "create", name, "--role", "task")["secret"] for name in ("live", "revoked")}
    a.cli(0, "token", "revoke", "revoked")
    a.cli(0, "policy", "--reserve", 7, "--bar-satellites", 3, "--retention", "2400h")
    a.cli(0, "lend", "--to", 1, "--satellite", 1, "--hour", "45h", "--seconds", 8, "--energy", 800, "--storage", 400)
    a.cli(1, "motion", "revoke", 2, "--reason", "a vote that stays open")
    a.carry(["grant", 1, "--key", a.new_key(a.path("keys", "nation-1-mandates", "2.key"))], [1, 0, 2])
    if ledger >= 41:
        a.cli(0, "roster", "remove-station", 8)
        a.cli(0, "roster", "save", a.path("charter.yaml"))
    if ledger >= 42:
        a.cli(0, "close", "--satellite", 0, "--from", "50h", "--for", "2h", "--reason", "a blackout")
        a.cli(0, "close", "--station", 4, "--from", "53h", "--for", "2h", "--reason", "an outage")
    return secrets


def lists(a: Accord, nation: int, paths: list[str]) -> dict[str, list[Any]]:
    """Reads some lists, the policy being one of a single item."""
    read = {path: a.api(nation, "GET", "/v1/" + path + "?limit=5000" * (path in ("deeds", "audit"))) for path in paths}
    if failed := {path: answer for path, answer in read.items() if answer[0] != 200}:
        raise RuntimeError(f"nation {nation} answered {failed}")
    return {path: page.get("items", [page]) for path, (_, page) in read.items()}


def covers(new: Any, old: Any) -> bool:
    """Reports whether a value has all of an earlier one, but for what moves by itself."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(covers(new.get(name), value) for name, value in old.items() if name not in ("pending", "in_transit", "arrived", "state"))
    if isinstance(old, list) and isinstance(new, list):
        return all(any(covers(item, was) for item in new) for was in old)
    return new == old


def changed(a: Accord, answers: Orders) -> list[str]:
    """Compares the answers with every replica's list, and looks for windows that overlap."""
    wrong, windows = [], set()
    for nation, replica in itertools.product(range(a.nations), range(a.replicas)):
        listed = {o["id"]: o for o in a.items(nation, "/v1/orders", replica=replica)}
        for was in (was for (owner, _), was in answers.items() if owner == nation):
            now = listed.get(was["id"], {})
            fixed = ["id", "note", "duration_s", "energy_j", "storage_mb"] + ["serial", "window", "lane_number", "satellite"] * ("window" in was)
            fixed += ["state", "reason"] * (was["state"] in ENDED and was.get("reason") != "no_record")
            if any(now.get(name) != was[name] for name in fixed if name in was):
                wrong.append(f"nation {nation} answered {was}, and lists {now}")
        windows |= {(o["satellite"], o["window"]["start"], o["window"]["end"], o["id"]) for o in listed.values() if "window" in o and o["state"] not in ("expired", "cancelled")}
    return wrong + [f"{one} overlaps {other}" for one, other in itertools.pairwise(sorted(windows)) if one[0] == other[0] and other[1] < one[2]]


def restore(a: Accord, source: str) -> None:
    """Makes nation 0's disk, and deletes every copy, so that the source alone bears its orders."""
    for folder in [a.data(0, replica) for replica in range(a.replicas)] + glob.glob(a.path("data", "*", "copies")):
        shutil.rmtree(folder, ignore_errors=True)
    a.restore(0, source, flags=["--charter", a.path("charter.yaml")] if os.path.isdir(source) else [])


def upgrade_in_turn(a: Hand) -> None:
    """Follows the runbook for one nation after another, and then for the satellites."""
    for nation in range(a.nations):
        a.install(a.binary, *a.names(nation))
        a.cli(nation, "upgrade", "apply")
        for station in (f"station-{i}" for i in range(nation, a.stations, a.nations) if i != 8):
            a.stop(station, how=signal.SIGTERM)
            a.install(a.binary, station)
            a.start(station)
            time.sleep(1)
        time.sleep(3)
    for satellite in (f"satellite-{i}" for i in range(a.satellites)):
        a.stop(satellite, how=signal.SIGTERM)
        a.install(a.binary, satellite)
        a.start(satellite)


def executed(a: Accord, nation: int) -> set[str]:
    """Returns the ids of a nation's orders that have run."""
    return {o["id"] for o in a.items(nation, "/v1/orders") if o["state"] == "executed"}


def trial(ledger: int, way: str) -> None:
    """Ends with a verdict on one release and one way."""
    a: Any = (Hand if way == "in-turn" else Up)(release(ledger), **SIZE) if ledger < 42 or way == "in-turn" else Reference(release(ledger), **SIZE)
    secrets, desks, restored = administer(a, ledger), Desks(a), way in ("backup", "folder")
    need(lambda: executed(a, 0), 90, "an order to run")
    paths = ["policy", "deeds", "audit", "mandates", "motions", "tokens"] + ["rosters"] * (ledger >= 41) + ["blackouts", "outages"] * (ledger >= 42)
    before = [lists(a, nation, [path for path in paths if not (restored and nation == 0 and path == "tokens")]) for nation in range(a.nations)]
    answers = {(nation, o["id"]): o for nation in range(a.nations) for o in a.items(nation, "/v1/orders")}
    a.cli(0, "backup", a.root + "/backup")
    time.sleep(2)
    a.binary = program()
    if way == "in-turn":
        upgrade_in_turn(a)
    else:
        a.down(signal.SIGTERM if way in ("drained", "backup") else signal.SIGKILL)
    desks.stop()
    answers |= {key: o for key, o in desks.answers.items() if (key not in answers or o["state"] in ENDED) and not (restored and key[0] == 0)}
    if restored:
        os.rename(a.data(0, 0), a.root + "/folder")
        restore(a, f"{a.root}/{way}")
    if way != "in-turn" and not (started := a.up(wait=60))[0]:
        verdict(1, "it does not start: " + started[1][-600:])
    if restored:
        need(lambda: a.api(0, "GET", "/v1/orders")[0] == 200, 40, "the restored nation to be read")
    wrong = desks.denied + [f"nation {nation} is not ready" for nation in range(a.nations) if not a.ready(nation)]
    for nation, old in enumerate(before):
        new = lists(a, nation, list(old))
        wrong += [f"nation {nation}'s {path} lack {item}" for path in old for item in old[path] if item not in new[path] and not covers(new[path], [item])]
    if (codes := [a.api(0, "GET", "/v1/orders?limit=1", token=secret)[0] for secret in secrets.values()]) != [401 if restored else 200, 401]:
        wrong.append(f"the live and the revoked token get {codes}")
    if restored:
        a.new_life(0, [1, 2, 3])
    ran, later = [executed(a, nation) for nation in range(a.nations)], Desks(a)
    time.sleep(5)
    later.stop()
    going = range(restored, a.nations)  # a new life's quota is uncleared for hours
    idle: Callable[[], list[int]] = lambda: [nation for nation in going if not executed(a, nation) - ran[nation]]
    if not until(lambda: not idle(), 100, 2):
        wrong.append(f"nations {idle()} run no more orders")
    wrong += later.denied + changed(a, answers | later.answers)
    say(dict(collections.Counter(o["state"] for o in answers.values())), {path: len(items) for path, items in before[0].items()},
        "ledger", {a.json(nation, "upgrade")["ledger"] for nation in range(a.nations)}, "longest wait %.1f s" % desks.longest)
    verdict(int(bool(wrong)), f"ledger {ledger}, {way}: {len(wrong)} wrong of {len(answers)} orders {wrong[:4]}")


class Reference(Up):
    """Founds the fleet that ledgers 40 and 41 have."""

    def up(self, binary: str | None = None, wait: int = 40) -> tuple[bool, str]:
        """Runs `boreal up`."""
        self.size += ["--fleet", "reference"] * (self.runs == 0)
        return super().up(binary, wait)


def main() -> None:
    """Runs one trial, or each in a process of its own."""
    if len(sys.argv) > 2:
        trial(int(sys.argv[2]), sys.argv[3])
    signal.alarm(0)
    ledgers = sorted(name[7:] for name in os.environ if name.startswith("BOREAL_") and name[7:].isdigit())
    trials = [(ledger, way) for ledger in ledgers for way in ("drained", "killed", "backup", "folder")] + [(ledger, "in-turn") for ledger in ledgers[-1:]]
    codes = {one: subprocess.run([sys.executable, __file__, program(), *one]).returncode for one in trials}
    failed = {one: code for one, code in codes.items() if code}
    verdict(min(failed.values(), default=0 if trials else 2), f"{len(trials)} trials, of which these failed: {failed}")


if __name__ == "__main__":
    main()
