"""Makes random writes, recovers a nation in several ways, and compares what it shows with what it had confirmed.

Usage: lives_fuzz.py PATH_TO_BOREAL SEED STEP...
A step is `empty`, `backup`, `folder`, `lagging` or `upgrade`. With `upgrade`, $BOREAL_42 founds the Accord.
"""
import os
import random
import shutil
import sys
import time
from typing import Any

from ops import need, program, release, say, stamp, until, verdict
from settable import Settable

STEPS = sys.argv[3:]


def write(a: Settable, dice: random.Random, ids: list[str], count: int) -> None:
    """Changes blackouts, the policy and orders at nation 0."""
    far = a.true_time() + 30 * 3600
    for _ in range(count):
        kind, start = dice.randrange(7), far + dice.randrange(6) * 3600
        if kind < 2:
            a.cli(0, "close", "--satellite", 0, "--from", stamp(start), "--for", "50m", "--reason", dice.randrange(999), check=False)
        elif kind == 2:
            a.api(0, "POST", "/v1/satellites/0/open", {"at": stamp(start + 900)} if dice.random() < 0.7 else {})
        elif kind == 3:
            a.cli(0, "policy", *dice.choice([("--reserve", str(dice.randrange(30))), ("--bar-partners", dice.choice(["", "1", "2"]))]))
        elif kind < 6 or not ids:
            ids.append(f"order-{len(ids)}")
            a.api(0, "POST", "/v1/orders", {"id": ids[-1], "satellite": 1, "not_before": stamp(start - 10 * 3600)})
        else:
            a.api(0, "POST", f"/v1/orders/{dice.choice(ids[-4:])}/cancel")


def shown(a: Settable) -> dict[str, Any]:
    """Returns what must outlast a recovery, at the nation and at a partner."""
    state = {name: value for name, value in a.api(0, "GET", "/v1/policy")[1].items() if name != "revision"}
    for nation in 0, 1:
        state[f"blackouts at {nation}"] = sorted((b["start"], b["reason"]) for b in a.api(nation, "GET", "/v1/blackouts")[1]["items"])
    for order in a.items(0, "/v1/orders"):
        if order.get("window"):
            state[order["id"]] = order["serial"], order["window"], order["state"] == "cancelled"
    return state


def recover(a: Settable, step: str, life: int) -> None:
    """Takes away nation 0's disks, and begins a new life from what the step has left."""
    a.stop(*a.names(0))
    left = f"{a.root}/left-{life}"
    if step in ("folder", "lagging"):
        os.rename(a.data(0, 2), left)
    for replica in range(3):
        shutil.rmtree(a.data(0, replica), ignore_errors=True)
    if step == "empty":
        a.run("node", "found", "--data", a.data(0, 0))
    else:
        a.restore(0, a.root + "/backup" if step == "backup" else left)
    a.start(*a.names(0))
    a.new_life(0, [1, 2, 3], key=f"life-{life}.key")


def main() -> None:
    """Takes each step after a spell of writes."""
    dice, wrong = random.Random(sys.argv[2]), 0
    ids: list[str] = []
    a = Settable(release(42) if "upgrade" in STEPS else program(), nations=4, stations=8, satellites=2, replicas=3, speed=20)
    write(a, dice, ids, 20)
    a.cli(0, "backup", a.root + "/backup")
    for life, step in enumerate(STEPS, 2):
        need(lambda: a.ready(0), 1, "every replica")
        write(a, dice, ids, 30)
        if step == "lagging":
            a.stop(a.names(0)[2])
            write(a, dice, ids, 6)
        time.sleep(2)
        before = shown(a)
        if step == "upgrade":
            a.binary = program()
            a.install(a.binary, *a.names(0))
            a.cli(0, "upgrade", "apply")
            a.ready(0)
        else:
            recover(a, step, life)
        time.sleep(2)
        until(lambda: shown(a) == before, 5)
        after = shown(a)
        say(step, "compared", len(before), "things")
        for name in sorted(before | after):
            if before.get(name) != after.get(name):
                wrong += 1
                say(name, "\n  before:", before.get(name), "\n  after: ", after.get(name))
    verdict(min(wrong, 1), f"{wrong} things changed")


if __name__ == "__main__":
    main()
