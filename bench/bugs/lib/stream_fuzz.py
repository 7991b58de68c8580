"""Records all that nation 0 tells desks and partners, while its far stations and its leaders fail with pieces in flight.

Nothing that is sent while most stations are held off may be told to anyone. All that was told must be in a new life.
Usage: stream_fuzz.py PATH_TO_BOREAL SEED [mixed]
With `mixed`, $BOREAL_44 founds the Accord, some stations are upgraded as they restart, and the replicas half way.
"""
import http.client
import itertools
import json
import random
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from far import Far
from ops import need, program, release, say, stamp, until, verdict

DICE = random.Random(sys.argv[2])
DONE = threading.Event()
SENT: dict[str, float] = {}  # when each order was first sent
TOLD: list[tuple[float, str, dict[str, Any]]] = []  # when, by what door, and the order
CLAIMS: dict[int, float] = {}  # when a partner first showed each serial
DARK: list[tuple[float, float]] = []  # while most stations could be sent nothing
WRONG: list[str] = []


def desk(a: Far, number: int, begins: int) -> None:
    """Orders at one replica. Some orders want exact seconds, which may take a loan, and some are cancelled."""
    for count in itertools.count():
        if DONE.wait(0.02):
            return
        id = f"desk-{number}-{count}"
        body = {"id": id, "satellite": count % 2, "duration_s": 4, "energy_j": 10, "storage_mb": 1, "not_before": stamp(begins), "acknowledge": "in_turn"}
        if count % 5 == 4:
            start = begins + 7200 + count * 120 + number * 13
            body |= {"not_before": stamp(start), "not_after": stamp(start + 4)}
        SENT[id] = time.time()
        code, answer = a.api(0, "POST", "/v1/orders", body, replica=number % 3, timeout=1.5)
        if 200 <= code < 300:
            TOLD.append((time.time(), "answer", answer))
            if count % 3 == 0 and (reply := a.api(0, "POST", f"/v1/orders/{id}/cancel", timeout=1.5))[0] == 200:
                TOLD.append((time.time(), "cancellation", reply[1]))


def reader(a: Far, replica: int) -> None:
    """Asks after the orders that were sent last."""
    while not DONE.wait(0.03):
        for id in list(SENT)[-1:]:
            code, order = a.api(0, "GET", "/v1/orders/" + id, replica=replica, timeout=1)
            if code == 200:
                TOLD.append((time.time(), "read", order))
            if a.api(0, "GET", f"/v1/orders/{id}/timing", replica=replica, timeout=0.3)[0] == 200:
                TOLD.append((time.time(), "timing", {"id": id}))


def watcher(a: Far, replica: int) -> None:
    while not DONE.wait(0.1):
        link = http.client.HTTPConnection(a.endpoints[0][replica], timeout=2)
        try:
            link.request("GET", "/v1/watch", headers={"Authorization": "Bearer " + a.token(0)})
            for line in link.getresponse():
                if line.startswith(b"data: {") and "id" in (order := json.loads(line[6:])) and not DONE.is_set():
                    TOLD.append((time.time(), "watch", order))
        except (OSError, ValueError, http.client.HTTPException):
            link.close()


def partner(a: Far) -> None:
    while not DONE.wait(0.7):
        for claim in a.api(1, "GET", "/v1/claims?nation=0&limit=10000")[1].get("items", []):
            CLAIMS.setdefault(claim["serial"], time.time())


def serves() -> float:
    """Returns how long it takes until some orders that are sent from now on have been answered."""
    began, before = time.time(), len(TOLD)
    until(lambda: sum(door == "answer" and SENT[o["id"]] > began for _, door, o in TOLD[before:]) > 6, 20, 0.05)
    return time.time() - began


def disturb(a: Far, kind: str, name: str, step: int) -> Callable[[], None]:
    """Brings about one fault, and returns what mends it."""
    def restart() -> None:
        if name in a.own and DICE.random() < 0.5:
            a.install(program(), name)
        a.start(name)

    def release_link() -> None:
        if DICE.random() < 0.5:
            a.relays[name].reset()
        a.relays[name].holds_requests = a.relays[name].holds_answers = False

    if kind == "kill":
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
        return lambda: a.processes[name].send_signal(signal.SIGCONT)
    elif kind in ("deaf", "mute"):
        a.relays[name].holds_requests, a.relays[name].holds_answers = kind == "deaf", kind == "mute"
        return release_link
    else:
        a.fault(name, {"path": "copies", "calls": ["write" if kind == "full" else "sync"], "do": {"full": "ENOSPC", "broken": "EIO", "slow": 0.7}[kind]})
        return lambda: a.fault(name)
    return restart


def play_step(a: Far, step: int) -> None:
    """Fails a minority or a majority of the stations, and perhaps the leader too. At most one station loses its disk."""
    most = DICE.random() < 0.4
    names = DICE.sample(a.own, len(a.own) // 2 + 1 if most else (len(a.own) - 1) // 2)
    kinds = [DICE.choice(["kill", "pause", "deaf", "full", "broken"] + ([] if most else ["mute", "slow"])) for _ in names]
    if DICE.random() < 0.5:
        kinds[0] = DICE.choice(["wipe", "old"])
    leader = a.names(0)[need(lambda: [a.leader()] if a.leader() in range(3) else [], 10, "a leader")[0]]
    mends = [disturb(a, kind, name, step) for kind, name in zip(kinds, names)]
    began = time.time()
    if DICE.random() < 0.6:
        time.sleep(DICE.random() * 0.5)
        kinds.append("leader " + (kind := DICE.choice(["kill", "pause"])))
        mends.append(disturb(a, kind, leader, step))
    during = 0.0
    if most:
        time.sleep(DICE.uniform(1, 5))
        DARK.append((began, time.time()))
    else:
        during = serves()
    for mend in mends:
        mend()
    after = serves()
    say(kinds, f"served in {during:.1f} s, and after it in {after:.1f} s;", len(TOLD))
    if max(during, after) > 10 or not a.ready(0):
        WRONG.append(f"stopped at step {step}, {kinds}: {a.api(0, 'GET', '/readyz')}")
    if kinds[0] in ("wipe", "old"):
        time.sleep(4)  # until it has the copy again


def lose_everything(a: Far) -> str:
    """Takes the replicas' disks in the midst of the load, with the nearest minority of the stations and the partners' copies."""
    a.copy_disks("old")
    time.sleep(DICE.uniform(1, 2))
    for relay in a.relays.values():
        relay.holds_requests = True
    time.sleep(DICE.choice([0, 0.2, 1]))
    a.stop(*a.names(0), *a.partners)
    DONE.set()
    a.stop(*sorted(a.own, key=lambda name: a.relays[name].round_trip_s)[:(len(a.own) - 1) // 2])
    for relay in a.relays.values():
        relay.reset()
        relay.holds_requests = False
    for name in a.partners:
        shutil.rmtree(a.path("data", name, "copies"), ignore_errors=True)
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
    return ending


def judge(a: Far) -> None:
    shown = {order["id"]: order for order in a.items(0, "/v1/orders")}
    by_serial = {order["serial"]: id for id, order in shown.items()}
    tellings = TOLD + [(at, "partner", {"id": by_serial.get(serial, f"serial {serial}")}) for serial, at in CLAIMS.items()]
    for at, door, told in tellings:
        id, now = told["id"], shown.get(told["id"])
        if any(began < SENT.get(id, 0) and at < ended for began, ended in DARK):
            WRONG.append(f"{door} told of {id} without most stations")
        if not now or told.get("window") and any(told[field] != now.get(field) for field in ("serial", "window")) or told.get("state") == "cancelled" != now["state"]:
            WRONG.append(f"{door} had {id} as {told.get('state')}, and it is {now and now['state']}")


def main() -> None:
    a = Far(release(44) if "mixed" in sys.argv else program(), "station", speed=20, stations=DICE.choice([9, 12, 15]))
    for relay, round_trip_s in zip(a.relays.values(), [0.02, 0.3, 0.09, 0.6, 0.16]):
        relay.round_trip_s = round_trip_s
    need(lambda: a.cli(0, "backup", a.root + "/backup", check=False).returncode == 0, 10, "a backup")
    begins = a.now() + 10 * 3600
    jobs: list[tuple[Any, ...]] = [(desk, a, n, begins) for n in range(9)] + [(job, a, r) for job in (reader, watcher) for r in range(3)] + [(partner, a)]
    for job, *args in jobs:
        threading.Thread(target=job, args=args, daemon=True).start()
    for step in range(10):
        play_step(a, step)
        if step == 4 and "mixed" in sys.argv:
            a.binary = program()
            a.install(a.binary, *a.names(0))
            a.cli(0, "upgrade", "apply")
    ending = lose_everything(a)
    a.new_life(0, [1, 2])
    judge(a)
    doors = {door: sum(d == door for _, d, _ in TOLD) for door in ("answer", "cancellation", "read", "timing", "watch")}
    verdict(int(bool(WRONG)), f"{len(a.own)} stations, {ending}: {doors}, {len(CLAIMS)} claims, {len(DARK)} dark spells, {len(WRONG)} faults {WRONG[:5]}")


if __name__ == "__main__":
    main()
