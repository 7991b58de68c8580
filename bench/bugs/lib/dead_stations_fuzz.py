"""Kills most of nation 0's stations, changes its disks, and follows the runbook, with restarts between the steps.

A revoked secret must do and read nothing before the keys are proved. The nation must get out, and keep what its disks had.
Usage: dead_stations_fuzz.py PATH_TO_BOREAL SEED
"""
import json
import os
import random
import shutil
import sys
import time

from keepers import Keepers
from ops import need, program, say, stamp, until, verdict

DICE = random.Random(sys.argv[2])
WRONG: list[str] = []


def try_revoked(a: Keepers, secret: str, when: str) -> None:
    calls = [("DELETE", "/v1/roster/stations/" + a.own[0].split("-")[1], None), ("POST", "/v1/recover?accept_loss=true", None),
             ("GET", "/v1/orders/last", None), ("GET", "/v1/orders/last/timing", None), ("GET", "/v1/blackouts", None)]
    for method, path, body in calls:
        code, answer = a.api(0, method, path, body, token=secret, replica=DICE.randrange(a.replicas), timeout=12)
        if code not in (401, 503) or "in force" in answer.get("detail", ""):
            WRONG.append(f"{when}, the revoked secret's {method} {path} gets {code}")


def perhaps_restart(a: Keepers) -> None:
    if DICE.random() < 0.5:
        say("all replicas restart")
        a.stop(*a.names(0))
        a.start(*a.names(0))


def insist(a: Keepers, *args: object) -> str:
    """Runs a command with the keys until it succeeds."""
    last = [""]

    def succeeds() -> bool:
        done = a.cli(0, *args, "--timeout", "8s", check=False, keys=True)
        last[0] = done.text
        return bool(done.returncode == 0)
    if not until(succeeds, 30):
        verdict(1, f"no way out: {args} says {last[0]}")
    return last[0]


def begin_life(a: Keepers) -> None:
    """Steps 4 to 7 of the runbook's "A new life". Among two nations the halted one votes too."""
    os.makedirs(a.path("keys", "nation-0-mandates"), exist_ok=True)
    words = insist(a, "recover", a.path("keys", "nation-0-mandates", "life-2.key"), "--accept-loss").split()
    perhaps_restart(a)
    motion = ["grant", 0, "--key", words[words.index("--key") + 1], "--new-life", words[words.index("--new-life") + 1]]
    proposed = need(lambda: a.cli(1, "motion", *motion, "--json", check=False).stdout, 20, "the partner to reach the replicas that hold the key")
    id = json.loads(proposed.splitlines()[0])["id"]
    if a.nations == 2:
        insist(a, "vote", id)
    else:
        need(lambda: a.cli(2, "vote", id, check=False).returncode == 0, 20, "the other partner's vote")
    perhaps_restart(a)
    if not until(lambda: "name" in a.status(0) and not a.status(0).get("halted"), 30):
        verdict(1, f"no way out: the life doesn't begin: {a.status(0)}")


def main() -> None:
    nations = DICE.choice([2, 3])
    a = Keepers(program(), nations=nations, stations=nations * DICE.choice([2, 3, 4]), replicas=DICE.choice([1, 3, 3]), speed=20)
    a.free_centre()
    revoked = need(lambda: a.api(0, "POST", "/v1/tokens", {"name": "thief", "role": "administer"})[1].get("secret"), 15, "a token")
    a.cli(0, "backup", a.root + "/backup")
    a.copy_disks("old")
    DICE.shuffle(a.own)
    few = (len(a.own) - 1) // 2
    behind, dead = a.own[:few], a.own[few:]
    a.stop(*behind, *a.partners)
    need(lambda: a.api(0, "DELETE", "/v1/tokens/thief")[0] == 200, 15, "the revocation")
    a.cli(0, "close", "--satellite", 0, "--from", "30h", "--for", "2h", "--reason", "an orbit raise")
    window = a.grant("last", satellite=1, not_before=stamp(a.now() + 20 * 3600), not_after=stamp(a.now() + 26 * 3600))
    leader = a.leader()
    a.stop(*dead, *a.names(0))
    disks = ["same", "old", "empty", "backup", "folder"][int(sys.argv[2]) % 5]
    say(f"{nations} nations, {a.replicas} replicas, {len(dead)} of {len(a.own)} stations dead, disks: {disks}")
    if disks == "old":
        a.put_back("old")
    elif disks == "empty":
        a.found_again()
    else:
        if disks != "same":
            shutil.move(a.data(0, leader), a.root + "/folder")
            a.wipe(*a.names(0))
            a.restore(0, f"{a.root}/{disks}")
        a.start(*a.names(0))
    a.start(*behind, *a.partners)
    time.sleep(4)
    try_revoked(a, revoked, "before the keys")
    perhaps_restart(a)
    halted = need(lambda: "name" in a.status(0) and [a.status(0).get("halted")], 10, "a status")[0]
    say("halted:", halted)
    if halted:
        begin_life(a)
    for name in dead:
        perhaps_restart(a)
        insist(a, "roster", "remove-station", name.split("-")[1])
    perhaps_restart(a)
    if not a.ready(0) and a.status(0).get("halted"):
        begin_life(a)
    if not a.ready(0):
        verdict(1, f"no way out: {a.api(0, 'GET', '/readyz')}")
    if a.api(0, "POST", "/v1/orders", {"id": "after", "satellite": 1, "duration_s": 4})[0] not in (201, 202, 409):
        WRONG.append("an order gets no answer at the end")
    if disks in ("same", "folder"):
        try_revoked(a, revoked, "at the end")
        if a.api(0, "GET", "/v1/orders/last")[1].get("window") != window or not a.api(0, "GET", "/v1/blackouts")[1]["items"]:
            WRONG.append("the last confirmed writes are lost")
    verdict(int(bool(WRONG)), f"{disks}: {WRONG}")


if __name__ == "__main__":
    main()
