"""Moves a nation's replicas under load, with the steps in a random order, and checks that every answered order stands.

Usage: moves_load.py PROGRAM SEED
"""
import random
import shutil
import signal
import sys
import threading
import time
from typing import Any

from ops import Hand, need, program, say, stamp, verdict

MOVES = 5


class Desks:
    """Sends orders to every address at which a replica has ever run, and reads each answered one back at another."""

    def __init__(self, a: Hand) -> None:
        """Starts sending."""
        self.accord, self.done, self.soonest = a, False, a.now() + 4 * 3600
        self.saved: dict[str, Any] = {}
        self.denied: list[str] = []
        self.threads = [threading.Thread(target=self.send, daemon=True) for _ in range(6)]
        for thread in self.threads:
            thread.start()

    def ask(self, method: str, path: str, body: Any = None) -> Any:
        """Asks any one process."""
        return self.accord.api(0, method, path, body, replica=random.randrange(len(self.accord.endpoints[0])), timeout=0.7)

    def send(self) -> None:
        """Runs one desk."""
        while not self.done:
            id = "o-%d" % random.getrandbits(60)
            request = {"id": id, "satellite": random.randrange(4), "not_before": stamp(self.soonest + random.randrange(72000))}
            order = self.ask("POST", "/v1/orders", request)[1]
            if "state" in order:
                self.saved[id] = order.get("serial"), order.get("window")
                if self.ask("GET", "/v1/orders/" + id)[0] == 404:
                    self.denied.append(id)
            time.sleep(0.03)

    def stop(self) -> None:
        """Waits for the last answers."""
        self.done = True
        for thread in self.threads:
            thread.join()


def move(a: Hand, running: list[str], number: int, dice: random.Random) -> None:
    """Moves one replica. Its old process runs on, is paused or is restarted, and a sibling is killed afterwards."""
    replica, new_key, new_disk = dice.randrange(3), dice.random() < 0.3, dice.random() < 0.5
    early, fate = not new_key and dice.random() < 0.4, dice.choice(["runs", "is paused", "restarts"])
    old, new = running[replica], "moved-%d" % number
    say("replica", replica, "moves; new key:", new_key, "; empty disk:", new_disk, "; starts early:", early, "; the old process", fate)
    was = a.api(0, "GET", "/v1/rosters")[1]["items"][0]["replicas"][replica]
    address, api = ("127.0.0.1:%d" % (a.port + 48 + 2 * number + i) for i in range(2))
    a.args[new], listing = list(a.args[old]), ["--address", address, "--api", api]
    if new_key:
        listing += ["--key", a.new_key(a.path("keys", new + ".key"))]
        a.args[new][a.args[new].index("--key") + 1] = a.path("keys", new + ".key")
    a.install(a.binary, new)
    a.endpoints[0].append(api)
    a.processes[old].send_signal(signal.SIGSTOP)
    if not new_disk:
        shutil.copytree(a.path("data", old), a.path("data", new))
    if fate != "is paused":
        a.processes[old].send_signal(signal.SIGCONT)
    if early:
        a.start(new, more=["--listen", address, "--api-listen", api])
        time.sleep(3)
    shutil.copy(a.path("charter.yaml"), a.path("before.yaml"))
    a.cli(0, "roster", "change-replica", replica, *listing)
    a.cli(0, "roster", "save", a.path("charter.yaml"))
    if early:
        a.stop(new)
    a.start(new)
    need(lambda: a.api(0, "GET", "/readyz", replica=-1)[0] == 200, 25, new + " to be ready")
    running[replica] = new
    a.processes[old].send_signal(signal.SIGCONT)
    if fate == "restarts":
        a.stop(old, how=dice.choice([signal.SIGKILL, signal.SIGTERM]))
        a.start(old, charter="before.yaml", more=["--listen", was["address"], "--api-listen", was["api"]])
    time.sleep(2)
    sibling = running[(replica + dice.randrange(1, 3)) % 3]
    a.stop(sibling)
    time.sleep(2)
    a.start(sibling)
    time.sleep(3)


def main() -> None:
    """Compares the answers with the nation's list."""
    a = Hand(program(), nations=2, stations=4, satellites=4, replicas=3, speed=1)
    desks, running, dice = Desks(a), a.names(0), random.Random(int(sys.argv[2]))
    for number in range(MOVES):
        move(a, running, number, dice)
        say(len(desks.saved), "orders are answered")
    desks.stop()
    listed = {o["id"]: (o.get("serial"), o.get("window")) for o in a.items(0, "/v1/orders")}
    wrong = desks.denied + [id for id, answer in desks.saved.items() if listed.get(id) != answer]
    verdict(*((1, "denied, lost or changed: %s" % wrong[:5]) if wrong else (0, "all %d orders stand" % len(desks.saved))))


if __name__ == "__main__":
    main()
