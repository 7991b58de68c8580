"""Freezes and kills replicas of an Accord that is half upgraded, while its nations order, borrow and give.

It checks that partners' orders show within 10 s at every replica that is up, that answered orders stand and don't overlap,
and that all nations list the same deeds and blame nobody.

Usage: BOREAL_44=OLD_PROGRAM mixed_feeds.py PROGRAM SEED
"""
import collections
import itertools
import random
import signal
import sys
import threading
import time
from typing import Any

from ops import Accord, Hand, need, program, release, say, seconds, stamp, until, verdict

NATIONS, UPGRADED, PROMISED_S, FREEZE_S = 4, (0, 1, 2), 10, 12


class Desks:
    """Sends orders and gifts, and times how soon each replica of the other nations shows an order."""

    def __init__(self, a: Accord) -> None:
        """Starts sending."""
        self.a, self.done, self.hour = a, False, (a.now() // 3600 + 6) * 3600
        self.down: set[tuple[int, int]] = set()
        self.answers: dict[tuple[int, str], Any] = {}
        self.newest: dict[int, tuple[int, float]] = {}
        self.lags: list[tuple[float, int, int, int]] = []
        self.waits: list[float] = []
        self.lost: collections.Counter[tuple[int, int, int]] = collections.Counter()
        jobs = [(self.send, (n,)) for n in range(NATIONS)] + [(self.watch, at) for at in itertools.product(range(NATIONS), range(3))]
        self.threads = [threading.Thread(target=job, args=args, daemon=True) for job, args in jobs]
        for thread in self.threads:
            thread.start()

    def insist(self, n: int, path: str, body: Any) -> Any:
        """Sends a write until it is answered. Some tries hang up at once, as a desk does that has lost patience."""
        while True:
            code, answer = self.a.api(n, "POST", path, body, replica=random.randrange(3), timeout=random.choice([0.002, 0.005, 0.5]))
            if 0 < code < 500 and code != 429:
                return answer

    def send(self, n: int) -> None:
        """Runs one nation's desk."""
        while not self.done:
            id, began = "o-%d" % random.getrandbits(60), time.time()
            start = self.hour + random.randrange(12 * 3600)
            order = self.insist(n, "/v1/orders", {"id": id, "satellite": random.randrange(4), "duration_s": 5, "acknowledge": "now", "not_before": stamp(start), "not_after": stamp(start + 40)}
                                if random.random() < 0.3 else {"id": id, "satellite": 3 - n, "duration_s": 2})
            self.waits.append(time.time() - began)
            self.answers[n, id] = order
            if order.get("window"):
                self.newest[n] = order["serial"], time.time()
            if random.random() < 0.2:
                gift = {"id": id, "receiver": (n + random.randrange(1, NATIONS)) % NATIONS, "satellite": random.randrange(4), "energy_j": 1}
                self.answers[n, "gift " + id] = self.insist(n, "/v1/deeds", dict(gift, hour=stamp(start // 3600 * 3600)))
            time.sleep(0.1)

    def watch(self, n: int, replica: int) -> None:
        """Waits at one replica for each partner's newest order."""
        awaited: dict[int, tuple[int, float]] = {}
        while not self.done:
            time.sleep(0.3)
            if (n, replica) in self.down:
                awaited.clear()
                continue
            for owner in set(self.newest) - {n}:
                serial, since = awaited.setdefault(owner, (self.newest[owner][0], time.time()))
                shown = self.a.api(n, "GET", "/v1/claims/%d/%d" % (owner, serial), replica=replica, timeout=1)[0] == 200
                if (n, replica) not in self.down and (shown or time.time() - since > PROMISED_S):
                    self.lags.append((round(time.time() - since, 1), owner, n, replica))
                    del awaited[owner]
            for partner in self.a.api(n, "GET", "/v1/status", replica=replica, timeout=1)[1].get("partners", []):
                self.lost[n, replica, partner["nation"]] += partner["link"] == "none"


def leader(a: Accord, n: int) -> int:
    """Returns the replica that leads a nation."""
    return need(lambda: [r for r in range(3) if a.api(n, "GET", "/readyz", replica=r)[1].get("leader")], 20, "a leader")[0]


def fault(a: Hand, desks: Desks, victims: list[tuple[int, int]], kill: bool) -> None:
    """Takes some replicas away for longer than the promise allows."""
    names, lags, waits = [a.names(n)[r] for n, r in victims], len(desks.lags), len(desks.waits)
    desks.down.update(victims)
    for name in names:
        a.processes[name].send_signal(signal.SIGKILL if kill else signal.SIGSTOP)
    time.sleep(FREEZE_S)
    for name in names:
        a.start(name) if kill else a.processes[name].send_signal(signal.SIGCONT)
    for n, _ in victims:
        need(lambda: a.ready(n), 1, "nation %d to be ready" % n)
    desks.down.clear()
    time.sleep(3)
    say("killed" if kill else "froze", victims, "; latest:", max(desks.lags[lags:]), "; longest answer: %.1f s" % max(desks.waits[waits:]))


def falter(a: Hand, n: int) -> int:
    """Stalls a nation's leader for longer and longer, so that its followers grow as patient as they can. Returns the leader."""
    for stall_s in (0.08, 0.12, 0.2, 0.4, 0.8, 1.2):
        process = a.processes[a.names(n)[leader(a, n)]]
        process.send_signal(signal.SIGSTOP)
        time.sleep(stall_s)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.3)
    return leader(a, n)


def judge(a: Accord, desks: Desks) -> None:
    """Stops the desks, and compares their answers with each nation's lists."""
    desks.done = True
    for thread in desks.threads:
        thread.join()
    found = ["an order of nation %d took over 10 s to nation %d, replica %d" % lag[1:] for lag in desks.lags if lag[0] > PROMISED_S]
    windows = []
    for n in range(NATIONS):
        orders = a.items(n, "/v1/orders")
        listed = {o["id"]: o for o in orders}
        found += ["nation %d lists an id twice" % n] * (len(listed) != len(orders))
        for (owner, id), told in desks.answers.items():
            if owner == n and "serial" in told and any(listed.get(id, {}).get(field) != told.get(field) for field in ("serial", "window")):
                found.append("%s was answered %s, and is %s" % (id, told, listed.get(id)))
        windows += [(o["satellite"], seconds(o["window"]["start"]), seconds(o["window"]["end"])) for o in orders if o.get("window")]
        found += ["nation %d reports %s" % (n, incident) for incident in a.status(n).get("incidents") or []]
    windows.sort()
    found += ["%s overlaps %s" % pair for pair in zip(windows, windows[1:]) if pair[0][0] == pair[1][0] and pair[1][1] < pair[0][2]]
    deeds = lambda n: sorted(str(sorted(d.items())) for d in ({k: d.get(k) for k in ("giver", "receiver", "number", "satellite", "hour", "in_transit", "pending")} for d in a.items(n, "/v1/deeds")))
    if not until(lambda: all(deeds(n) == deeds(0) for n in range(1, NATIONS)), 15):
        found.append("the nations list %s deeds, and not the same" % [len(deeds(n)) for n in range(NATIONS)])
    say(len(windows), "orders,", len(deeds(0)), "deeds,", len(desks.lags), "sightings of partners' orders; links shown as none:", +desks.lost)
    verdict(*((1, "; ".join(found[:5])) if found else (0, "the latest order showed after %.1f s" % max(desks.lags)[0])))


def main() -> None:
    """Upgrades all nations but one, and then plays the faults."""
    a, dice = Hand(release(44), nations=NATIONS, stations=3 * NATIONS, satellites=4, replicas=3, speed=10), random.Random(int(sys.argv[2]))
    for n in UPGRADED:
        a.install(program(), *a.names(n))
        a.cli(n, "upgrade", "apply", binary=program())
        need(lambda: a.ready(n), 1, "nation %d to be upgraded" % n)
    desks = Desks(a)
    time.sleep(5)
    for kill in (False, True):
        new, other = dice.sample(UPGRADED, 2)
        fault(a, desks, [(new, falter(a, new))], kill)
        fault(a, desks, [(new, leader(a, new)), (other, leader(a, other)), (3, leader(a, 3))], kill)
        fault(a, desks, [(n, (leader(a, n) + dice.randrange(1, 3)) % 3) for n in range(NATIONS)], kill)
    need(lambda: all(map(a.alive, a.args)), 0, "every process to be running")
    judge(a, desks)


if __name__ == "__main__":
    main()
