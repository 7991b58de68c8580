"""Orders and cancels while stations and leaders fail, in an Accord that is half upgraded, and compares the answers with what ran.

Usage: bookings_fuzz.py PATH_TO_BOREAL SEED
$BOREAL_44 founds it. Nation 0 and satellite 0 are upgraded. A station starts again on its old disk, an earlier one or none, and may be upgraded then.
"""
import collections
import itertools
import random
import shutil
import signal
import sys
import threading
import time

from keepers import Keepers
from ops import program, release, say, stamp, until, verdict

DICE = random.Random(sys.argv[2])
GRANTED: set[tuple[int, str]] = set()
CANCELLED: set[tuple[int, str]] = set()
DONE = threading.Event()


def desk(a: Keepers, nation: int) -> None:
    """Sends orders for the next hours, and cancels every third a little later, when stations have it."""
    pending: collections.deque[str] = collections.deque()
    for count in itertools.count():
        if DONE.wait(0.15):
            return
        id = f"order-{count}"
        body = {"id": id, "satellite": count % a.satellites, "duration_s": 2}
        if 200 <= (answer := a.api(nation, "POST", "/v1/orders", body))[0] < 300 and answer[1].get("window"):
            GRANTED.add((nation, id))
            pending.append(id)
        if count % 3 == 0 and len(pending) > 20:
            id = pending[-DICE.randint(1, 20)]
            if a.api(nation, "POST", f"/v1/orders/{id}/cancel")[1].get("state") == "cancelled":
                CANCELLED.add((nation, id))


def disturb(a: Keepers, step: int) -> None:
    """Takes one station or leader away for a moment."""
    kind, name = DICE.choice(["kill", "wipe", "old", "pause", "leader"]), f"station-{DICE.randrange(a.stations)}"
    if kind == "leader":
        name = a.names(0)[a.leader()]
    if kind == "old":
        a.copy_disks(f"step-{step}", name)
        time.sleep(1)
        a.wipe(name)
        shutil.move(f"{a.root}/step-{step}/{name}", a.path("data", name))
    elif kind == "pause":
        a.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(1)
        a.processes[name].send_signal(signal.SIGCONT)
        return
    elif kind == "wipe":
        a.wipe(name)
    else:
        a.stop(name)
    if DICE.random() < 0.5:
        a.install(program(), name)
    a.start(name)


def main() -> None:
    """An expiry is printed and not judged, since a station that is down at a cutoff may cause one."""
    a = Keepers(release(44), nations=2, stations=10, satellites=3, speed=120)
    a.binary = program()
    upgraded = ["satellite-0", "station-0", "station-1", "station-2"]
    a.install(a.binary, *a.names(0), *upgraded)
    a.stop(*upgraded, how=signal.SIGTERM)
    a.start(*upgraded)
    a.cli(0, "upgrade", "apply")
    for nation in range(2):
        threading.Thread(target=desk, args=(a, nation), daemon=True).start()
    for step in range(30):
        disturb(a, step)
        time.sleep(2)
    DONE.set()
    until(lambda: not any(o["state"] in ("accepted", "sealed") for n in range(2) for o in a.items(n, "/v1/orders")), 120, 3)
    shown = {(n, o["id"]): o for n in range(2) for o in a.items(n, "/v1/orders")}
    runs = collections.Counter((line["nation"], line["command"]["order"]) for line in a.on_board() if line["event"] == "executed")
    wrong = [f"{key} is lost" for key in GRANTED - shown.keys()]
    for (nation, id), order in shown.items():
        ran, cancelled = runs[nation, order.get("serial")], (nation, id) in CANCELLED or order["state"] == "cancelled"
        if ran > 1 or ran and (cancelled or order["state"] == "expired") or not ran and order["state"] == "executed":
            wrong.append(f"{id} of nation {nation} is {order['state']}, and ran {ran} times")
    say(stamp(a.now()), sorted(collections.Counter((key[0], shown[key]["state"], shown[key].get("reason", "")) for key in GRANTED & shown.keys()).items()))
    verdict(int(bool(wrong)), f"{len(GRANTED)} grants, {len(wrong)} faults {wrong[:5]}")


if __name__ == "__main__":
    main()
