"""Sends orders while the keepers change and fail, then takes the replicas' disks in mid-change, and looks for every answer in the new life.

Usage: swaps_fuzz.py PATH_TO_BOREAL SEED [upgrade]
With `upgrade`, $BOREAL_44 founds the Accord. Nation 0's replicas are upgraded under load, and its stations one by one as they fail.
"""
import shutil
import signal
import sys
import threading
import time

from keepers import Keepers
from keepers_fuzz import ANSWERS, DICE, DONE, desk, serves, start_listed
from ops import need, program, release, say, stamp, until, verdict


def keepers(a: Keepers) -> list[str]:
    """Returns the names of the processes that count now."""
    shown = need(lambda: a.status(0).get("keepers"), 20, "a status")
    return [f"station-{s['station']}" for s in shown["stations"] if s["role"] == "keeper"]


def add_annex(a: Keepers, number: int) -> None:
    """Adds a keeper that the charter lacks."""
    title, key = f"Annex-{number}", a.path("keys", f"annex-{number}.key")
    a.cli(0, "keepers", "add", title, "--address", f"127.0.0.1:{a.port + 50 + number}", "--key", a.new_key(key))
    name = need(lambda: [f"station-{s['station']}" for s in a.status(0)["keepers"]["stations"] if s["name"] == title], 10, "the annex")[0]
    a.args[name] = ["station", "--station", title, "--key", key]
    a.own.append(name)
    start_listed(a, name)


def choose(a: Keepers) -> None:
    """Chooses some keepers at random."""
    a.cli(0, "keepers", "choose", *(name.split("-")[1] for name in DICE.sample(a.own, 3)), check=False)


def disturb(a: Keepers, kind: str, step: int) -> bool:
    """Brings about one fault in the middle of a change, and mends it. Reports whether the nation served afterwards."""
    choose(a)
    time.sleep(DICE.uniform(0.8, 2.2))
    name = a.names(0)[a.leader()] if "leader" in kind else DICE.choice(keepers(a))
    if kind == "wipe":
        a.wipe(name)
    elif kind == "old":
        a.copy_disks(f"step-{step}", name)
        time.sleep(1)
        a.wipe(name)
        shutil.move(f"{a.root}/step-{step}/{name}", a.path("data", name))
    elif "pause" in kind:
        a.processes[name].send_signal(signal.SIGSTOP)
    else:
        a.stop(name)
    time.sleep(DICE.choice([0.5, 6]))
    a.processes[name].send_signal(signal.SIGCONT)
    if not a.alive(name):
        need(lambda: serves(a), 30, "answers")
        start_listed(a, name)
    return serves(a) and a.ready(0)


def revoked_secret(a: Keepers) -> str:
    """Makes a token, which old disks will have, and returns its secret."""
    return a.json(0, "token", "create", "leaked", "--role", "administer")["secret"]


def lose_replicas(a: Keepers) -> str:
    """Starts the stopped replicas on something old, and says on what."""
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
    return ending


def main() -> None:
    """Ends with the spares and partners down since before the last orders. Those return first, and the keepers one by one."""
    upgrades = "upgrade" in sys.argv
    a = Keepers(release(44) if upgrades else program(), speed=20, stations=12)
    secret = revoked_secret(a)
    a.cli(0, "backup", a.root + "/backup")
    a.copy_disks("old")
    for number in range(3):
        threading.Thread(target=desk, args=(a, number, stamp(a.now() + 10 * 3600)), daemon=True).start()
    if upgrades:
        time.sleep(3)
        a.binary = program()
        a.install(a.binary, *a.names(0))
        a.cli(0, "upgrade", "apply")
    add_annex(a, 0)
    add_annex(a, 1)
    wrong = []
    for step in range(6):
        kind = DICE.choice(["kill", "leader", "pause the leader", "wipe", "old", "pause"])
        if not disturb(a, kind, step):
            wrong.append(f"stopped at step {step}, {kind}: {a.api(0, 'GET', '/readyz')}")
        verified = a.cli(0, "keepers", "verify", check=False)
        if verified.returncode and not (upgrades and "no keeper has" in verified.text):
            wrong.append(verified.text)
        say(kind, len(ANSWERS), keepers(a), verified.text)

    counted = keepers(a)
    spares = [name for name in a.own if name not in counted]
    a.stop(*a.partners, *spares)
    a.cli(0, "token", "revoke", "leaked")
    time.sleep(2)
    a.stop(*a.names(0), *counted)
    DONE.set()
    for name in spares:
        a.start(name, charter="saved.yaml")
    ending = lose_replicas(a)
    a.start(*a.partners)
    DICE.shuffle(counted)
    for name in counted[:len(counted) // 2 + 1]:
        if until(lambda: a.api(0, "GET", "/v1/orders", token=secret)[0] == 200, 5):
            wrong.append(f"a revoked token reads orders before {name} is back")
        a.start(name, charter="saved.yaml")
    a.new_life(0, [1, 2])
    if a.api(0, "GET", "/v1/orders", token=secret)[0] == 200:
        wrong.append("a revoked token reads orders in the new life")
    shown = {order["id"]: order for order in a.items(0, "/v1/orders")}
    for id, told in ANSWERS.items():
        now = shown.get(id, {})
        if any(told.get(field) != now.get(field) for field in ("serial", "window")) or told["state"] == "cancelled" != now["state"]:
            wrong.append(f"{id} was {told['state']}, and is {now.get('state')}")
    if (verified := a.cli(0, "keepers", "verify", check=False)).returncode and not upgrades:
        wrong.append("in the new life: " + verified.text)
    verdict(int(bool(wrong)), f"{ending}: {len(ANSWERS)} answers, {len(wrong)} faults {wrong[:5]}")


if __name__ == "__main__":
    main()
