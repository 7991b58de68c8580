"""Moves, empties and restarts a nation's replicas under load, as ledger 42 or as the program under test, and then upgrades it.

Usage: BOREAL_42=OLD_PROGRAM mixed_moves.py PROGRAM SEED
"""
import random
import shutil
import signal
import sys
import time

from moves_load import Desks
from ops import program, release, say, until, verdict
from releases import Upgradable

STEPS = 4


def supervise(a: Upgradable, seconds: int) -> None:
    """Restarts the replicas that exit, for so long."""
    for _ in range(seconds):
        a.revive()
        time.sleep(1)


def step(a: Upgradable, number: int, dice: random.Random) -> None:
    """Restarts one replica. It moves, or loses its disk, only if the other two are ready."""
    replica, later, moves, empty = dice.randrange(3), dice.random() < 0.7, dice.random() < 0.6, dice.random() < 0.5
    name, rest = a.names(0)[replica], dice.choice([3, 6, 24])
    if any(a.api(0, "GET", "/readyz", replica=other)[0] != 200 for other in range(3) if other != replica):
        moves = empty = False
    say("replica", replica, "; later release:", later, "; moves:", moves, "; empty disk:", empty, "; then", rest, "s")
    if moves:
        key = a.path("keys", "moved-%d.key" % number)
        a.cli(0, "roster", "change-replica", replica, "--address", "127.0.0.1:%d" % (a.port + 48 + number), "--key", a.new_key(key))
        a.cli(0, "roster", "save", a.path("charter.yaml"), binary=program())
        a.args[name][a.args[name].index("--key") + 1] = key
    a.stop(name, how=dice.choice([signal.SIGKILL, signal.SIGTERM]))
    if empty:
        shutil.rmtree(a.data(0, replica))
    a.install(program() if later else release(42), name)
    supervise(a, rest)


def main() -> None:
    """Compares the answers with the upgraded nation's list."""
    a = Upgradable(nations=2, stations=4, satellites=4, replicas=3, speed=1)
    desks, dice = Desks(a), random.Random(int(sys.argv[2]))
    for number in range(STEPS):
        step(a, number, dice)
        say(len(desks.saved), "orders are answered;", [a.api(0, "GET", "/readyz", replica=r)[0] for r in range(3)])
    a.switch()
    supervise(a, 5)
    say(a.cli(0, "upgrade", "apply", check=False).text.splitlines()[0])
    if not until(lambda: not a.revive() and a.ready(0, 1), 40):
        verdict(1, "it stays down: %s" % [(a.api(0, "GET", "/readyz", replica=r), a.tail(name)) for r, name in enumerate(a.names(0))])
    desks.stop()
    listed = {o["id"]: (o.get("serial"), o.get("window")) for o in a.items(0, "/v1/orders")}
    wrong = desks.denied + [id for id, answer in desks.saved.items() if listed.get(id) != answer] + sorted(a.panics())
    verdict(*((1, "denied, lost, changed or panicked: %s" % wrong[:5]) if wrong else (0, "all %d orders stand" % len(desks.saved))))


if __name__ == "__main__":
    main()
