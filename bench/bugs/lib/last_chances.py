"""last_chances.py PATH_TO_BOREAL CASE: checks that grants are true after a thaw, beside a dead station, in a full contact, or across replans.

CASE is thaws, dead_station, full_contact or replans. It exits 1 if a promise is broken.
"""
import collections
import json
import os
import signal
import sys
import threading
import time
from typing import Any

sys.dont_write_bytecode = True
from ops import Accord, Hand, Up, program, say, seconds, stamp, until, verdict
from settable import Settable


def tally(orders: list[Any]) -> dict[str, int]:
    """Counts orders by state and reason."""
    return dict(collections.Counter(f"{o.get('state')} {o.get('reason', '')}{' (retryable)' * bool(o.get('retryable'))}".strip() for o in orders))


def judge_grants(a: Accord, wait_s: int) -> None:
    """Ends the run. Each of nation 0's grants must have run, unless it was cancelled."""
    def grants() -> list[Any]:
        return [o for o in a.items(0, "/v1/orders") if "window" in o]
    ended = until(lambda: all("ran" in o for o in grants()), wait_s, 2)
    lost = [o for o in grants() if o["state"] == "expired"]
    say(lost[:1])
    verdict(1 if lost else 0 if ended and grants() else 2, str(tally(a.items(0, "/v1/orders"))))


def thaws() -> None:
    """Freezes a nation's replicas and their clocks several times, FREEZE_S long and GAP_S apart, while desks order (bug 173).

    Their uptimes run on, unlike in a true freeze. At a higher speed, they notice the stopped clock before they are paused.
    """
    a = Settable(program(), nations=2, stations=12, satellites=4, replicas=int(os.environ.get("REPLICAS", "3")), speed=40)
    done = threading.Event()
    answers: list[tuple[int, int, Any]] = []
    thawed = 0

    def send(how: signal.Signals) -> None:
        for name in a.names(0):
            a.processes[name].send_signal(how)

    def set_clock(mission: int, speed: int) -> None:
        time.sleep(1 - time.time() % 1)
        with open(a.path("clock.new"), "w") as file:
            json.dump({"mission": stamp(mission), "wall": stamp(time.time()), "speed": speed}, file)
        os.rename(a.path("clock.new"), a.path("clock-0.json"))
        send(signal.SIGHUP)

    def desk(number: int) -> None:
        while not done.wait(0.05):
            sent = a.true_time()
            order = a.api(0, "POST", "/v1/orders", dict(id=f"{number}-{time.time_ns()}", satellite=number % 4, duration_s=1, acknowledge="in_turn"),
                          replica=number % a.replicas, timeout=1)[1]
            answers.append((thawed, sent, order))

    for number in range(6):
        threading.Thread(target=desk, args=(number,), daemon=True).start()
    time.sleep(8)
    lost_s = worst_lag_s = 0
    for _ in range(int(os.environ.get("THAWS", "4"))):
        stopped = seconds(a.start_time) + (int(time.time()) + 1 - a.wall) * a.speed - lost_s
        set_clock(stopped, 0)
        time.sleep(0.05)
        send(signal.SIGSTOP)
        time.sleep(float(os.environ.get("FREEZE_S", "10")))
        set_clock(stopped, a.speed)
        lost_s, thawed = a.true_time() - stopped, thawed + 1
        send(signal.SIGCONT)
        for _ in range(int(os.environ.get("GAP_S", "5")) * 2):
            time.sleep(0.5)
            worst_lag_s = max(worst_lag_s, a.true_time() - a.now())
    done.set()
    past = [(thaw, sent - seconds(o["window"]["start"]), o["id"]) for thaw, sent, o in answers
            if "window" in o and "ran" not in o and seconds(o["window"]["start"]) < sent]
    say(tally([o for _, _, o in answers]), past[:8])
    verdict(int(bool(past) or worst_lag_s > 2 * a.speed), f"{len(past)} windows had passed, and the nation was at most {worst_lag_s} s behind")


def dead_station() -> None:
    """Orders a window after each contact of an own station that has just died, and stays dead (bug 537)."""
    a = Hand(program(), nations=1, stations=3, satellites=8, replicas=3, speed=600)
    time.sleep(3)
    contacts = [p for p in a.items(0, "/v1/passes") if p["station"] == 0 and seconds(p["end"]) < a.now() + 9 * 3600]
    a.stop("station-0")
    time.sleep(2.5)
    for i, p in enumerate(contacts):
        a.api(0, "POST", "/v1/orders", dict(id=f"o{i}", satellite=p["satellite"], duration_s=4, not_before=p["end"], not_after=stamp(seconds(p["end"]) + 600)))
    judge_grants(a, 120)


def full_contact() -> None:
    """A nation with a thin share borrows until its last contacts are full. Then it cancels some orders, and two rulings come (bug 515)."""
    a = Accord(program(), nations=4, stations=12, satellites=8, replicas=1, speed=100)
    a.size += ["--shares", "1,60,60,60", "--rtt", "2ms"]
    if not a.up()[0]:
        verdict(2, "the Accord was not founded")
    time.sleep(4)
    sent: list[Any] = []
    for satellite in range(a.satellites):
        now = a.now()
        first = min((p for p in a.items(0, f"/v1/passes?satellite={satellite}") if seconds(p["end"]) > now), key=lambda p: p["start"])
        for i in range(120 if now + 700 < seconds(first["start"]) < now + 5000 else 0):
            start = seconds(first["end"]) + 30 + i * 37 % 120 * 12
            sent.append(a.api(0, "POST", "/v1/orders", dict(id=f"{satellite}-{i}", satellite=satellite, duration_s=2, acknowledge="in_turn",
                                                          not_before=stamp(start), not_after=stamp(start + 12)))[1])
        for o in [o for o in sent if "window" in o and o["satellite"] == satellite][::5]:
            a.api(0, "POST", f"/v1/orders/{o['id']}/cancel")
    say(tally(sent))
    a.carry(["revoke", 3], [0, 1, 2])
    a.carry(["grant", 3], [0, 1, 2])
    judge_grants(a, 170)


def replans() -> None:
    """Fresh elements move contacts while two partners are paused. No order may be spoiled that their later replans could serve (bug 526)."""
    a = Up(program(), nations=4, stations=8, satellites=12, replicas=1, speed=3000)
    until(lambda: 600 < a.now() % 86_400 < 5 * 3600, 40)  # the lab loads fresh elements at each midnight
    for satellite in 2 * list(range(a.satellites)):
        a.lab("burn", "--satellite", satellite, "--m-s", 20)
    time.sleep(15 * 3600 / a.speed)
    a.down()
    a.speed = 90
    a.up()
    time.sleep(6)
    now = a.now()
    for i, p in enumerate(a.items(0, f"/v1/passes?to={stamp(now + 3600)}")):
        for after_s in range(0, 1200, 100):
            start = seconds(p["end"]) + after_s
            a.api(0, "POST", "/v1/orders", dict(id=f"{i}-{after_s}", satellite=p["satellite"], duration_s=2, acknowledge="in_turn",
                                              not_before=stamp(start), not_after=stamp(start + 100)))
    with open(a.root + "/elements", "w") as file:
        file.write(a.lab("elements").stdout)
    for nation in 2, 3:
        a.lab("pause", "--nation", nation, "--replica", 0)
    for nation in 0, 1:
        say(a.cli(nation, "orbits", "load", a.root + "/elements", "--force").text.splitlines()[-1])
    time.sleep(3)
    a.lab("resume")
    time.sleep(4)
    now, passes = a.now(), a.items(0, "/v1/passes")
    time.sleep(5400 / a.speed)  # replans are awaited for an hour
    orders = a.items(0, "/v1/orders")
    spoiled = [o for o in orders if "new_orbit" in (o.get("reason"), o.get("spoiled"))]
    wrong = [o for o in spoiled if any(
        p["satellite"] == o["satellite"] and seconds(p["cutoff"]) > now and seconds(p["end"]) + 60 < seconds(o["window"]["start"]) for p in passes)]
    say(tally(orders), wrong[:1])
    verdict(1 if wrong else 0 if spoiled else 2, f"{len(wrong)} of {len(spoiled)} spoiled orders have a contact that could serve them")


if __name__ == "__main__":
    {case.__name__: case for case in (thaws, dead_station, full_contact, replans)}[sys.argv[2]]()
