"""Desks use all of their features through a kind of fault.

Usage: LIMIT_S=330 desk_faults.py BOREAL upgrade|kills|restore|loss|rollback [SEED]. An upgrade needs $BOREAL_44."""
import collections
import random
import signal
import sys
import time

from desk_load import OPEN, Desk, judge_answers, judge_runs
from keepers import Keepers
from ops import program, release, say, until, verdict

kind, seed = sys.argv[2], int((sys.argv[3:] or ["1"])[0])
draw = random.Random(seed)
a = Keepers(release(44) if kind == "upgrade" else program(), satellites=4, speed=240)
desks = [Desk(a, 0, seed), Desk(a, 1, seed + 1000, threads=1)]


def hit(names: list[str], pause: bool = False, wipe: bool = False) -> None:
    """Takes some processes away for a while."""
    if pause:
        for how in (signal.SIGSTOP, signal.SIGCONT):
            for name in names:
                a.processes[name].send_signal(how)
            time.sleep(draw.uniform(1, 4))
        return
    if wipe:
        a.wipe(*names)
    else:
        a.stop(*names)
    time.sleep(draw.uniform(0, 3))
    a.start(*names)
    time.sleep(3)


def upgrade() -> None:
    """Only nation 0's replicas move. Its partners, stations and satellites stay on ledger 44's program."""
    time.sleep(8)
    a.binary = program()
    a.cli(0, "backup", a.root + "/backup")
    a.run("backup", "--check", a.root + "/backup")
    a.install(a.binary, *a.names(0))
    hit(a.names(0)) if seed % 2 else a.cli(0, "upgrade", "apply")
    a.ready(0)
    desks[0].use_all()
    time.sleep(12)
    hit([a.names(0)[a.leader()]])
    time.sleep(6)


def kills() -> None:
    """Leaders, lenders and most stations die or pause, and a follower loses its disk."""
    for _ in range(2):
        a.ready(0)
        hit([a.names(0)[a.leader()]], pause=draw.random() < 0.5)
        hit(draw.sample(a.own, 2), pause=draw.random() < 0.5)
        hit(a.names(draw.choice([1, 2])), pause=True)
        a.ready(0)
        hit([a.names(0)[(a.leader() + 1) % 3]], wipe=True)


def new_life() -> None:
    """Nation 0 loses all its disks at the peak, and goes on from a backup, old disks or none."""
    time.sleep(6)
    a.cli(0, "backup", a.root + "/backup")
    a.copy_disks("old")
    time.sleep(draw.uniform(5, 8))
    if kind == "restore":
        a.wipe(*a.names(0))
        a.restore(0, a.root + "/backup")
        a.start(*a.names(0))
    else:
        a.found_again() if kind == "loss" else a.put_back("old")
    a.new_life(0, [1, 2])
    time.sleep(60)  # until its hours are cleared


if kind != "upgrade":
    for desk in desks:
        desk.use_all()
{"upgrade": upgrade, "kills": kills}.get(kind, new_life)()
for desk in desks:
    desk.stop()
a.ready(0)
until(lambda: not any(o["state"] in OPEN for n in (0, 1) for o in a.items(n, "/v1/orders")), 130, 3)
time.sleep(4)
orders = [a.items(n, "/v1/orders") for n in (0, 1)]
found = [wrong for n in (0, 1) for wrong in judge_answers(desks[n], {o["id"]: o for o in orders[n]})]
found += judge_runs(orders[0] + orders[1], a.on_board())
found += [f"{name} has died: {a.tail(name)}" for name in a.args if not a.alive(name)]
say(dict(desks[0].codes))
say(dict(collections.Counter(f"{o['state']} {o.get('reason', '')}".strip() for o in orders[0])))
say({field: sum(field in o for o in orders[0]) for field in ("went_ahead_of", "passed", "replaced_by", "borrowed", "campaign")})
say("executed, by mandate:", dict(collections.Counter(o["mandate"] for o in orders[0] if o["state"] == "executed")))
say(dict(collections.Counter(wrong[:14] for wrong in found)))
for wrong in {wrong[:14]: wrong for wrong in found}.values():
    say(wrong)
verdict(1 if found else 0, f"{len(found)} faults in {len(desks[0].told)} answers")
