"""rulings_fuzz.py PATH_TO_BOREAL: random revocations, reinstatements and changes of key, with an added satellite.

Each ruling must do just what its voters were told, at every nation, and orders must go by it. It exits 1 otherwise.
"""
import os
import random
import sys
import time

sys.dont_write_bytecode = True
from council import add_satellite, mandate_key, motion, revoked_on
from ops import Up, need, program, say, stamp, verdict

FOUNDERS = {0, 1, 2, 3}


def choose(accord: Up, chance: random.Random, step: int) -> list[str]:
    """Returns the words of a motion on nation 1."""
    some = ["--satellites", ",".join(map(str, sorted(chance.sample(sorted(FOUNDERS), chance.randint(1, 4)))))]
    words = chance.choice([["revoke", "1", *some]] * 4 + [["revoke", "1"], ["grant", "1", "--reinstates"]] + [["grant", "1"], ["grant", "1", *some]] * 2)
    return words + (["--key", mandate_key(accord, 1, f"key{step}")] if words[0] == "grant" and chance.random() < 0.5 else [])


def play(accord: Up, chance: random.Random) -> list[str]:
    """Returns what went wrong."""
    added, wrong = add_satellite(accord), []
    for step in range(30):
        words, before = choose(accord, chance, step), set(revoked_on(accord, 1))
        try:
            proposed = accord.json(0, "motion", *words)
        except RuntimeError as refusal:
            say(*words[:4], "was refused:", str(refusal)[-150:])
            continue
        for voter in 2, 3:
            need(lambda: motion(accord, voter, proposed["id"]), 10, "the motion")
            accord.cli(voter, "vote", proposed["id"], check=False)
        need(lambda: motion(accord, 1, proposed["id"]).get("carried"), 20, "the ruling")
        time.sleep(1.5)
        after = set(revoked_on(accord, 1))
        if words[0] == "revoke":
            told = before | set(proposed.get("satellites", FOUNDERS)) | ({added} if proposed.get("revokes_on_added") else set())
        else:
            told = before - set(proposed.get("lifts", ()))
        order = dict(not_before=stamp(accord.now() + 10 * 3600), acknowledge="in_turn")
        answers = {s: accord.api(1, "POST", "/v1/orders", dict(order, id=f"o{step}-{s}", satellite=s))[1] for s in FOUNDERS | {added}}
        refused = {s for s, answer in answers.items() if "window" not in answer}
        line = f"{' '.join(words[:4])}: revoked on {before}, then on {after}; voters were told {told}; orders were refused on {refused}"
        say(line)
        if not told == after == refused or after == FOUNDERS or any(set(revoked_on(accord, 1, at)) != after for at in (1, 2, 3)):
            wrong.append(line)
    return wrong


running = Up(program(), nations=4, stations=8, satellites=4, replicas=1, speed=60)
try:
    found = play(running, random.Random(os.environ.get("SEED", "1")))
finally:
    running.down()
verdict(int(bool(found)), f"{len(found)} rulings went wrong {found[:3]}")
