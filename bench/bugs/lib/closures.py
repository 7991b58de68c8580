"""Closures, rulings and retirements on an Accord of loans.py."""
import json
import time
from typing import Any, Callable

from loans import Accord, Unsure


def wait_for(check: Callable[[], object], what: str, seconds: float = 20) -> None:
    """Raises Unsure if a check doesn't pass in time."""
    end = time.time() + seconds
    while not check():
        if time.time() > end:
            raise Unsure("waited in vain for " + what)
        time.sleep(0.2)


def piloted_by(accord: Accord, nation: int) -> list[int]:
    """Returns the satellites that a nation speaks for."""
    return [orbit["satellite"] for orbit in accord.items(nation, "/v1/orbits") if orbit["pilot"] == nation]


def carry(accord: Accord, voters: list[int], *words: object) -> dict[str, Any]:
    """Has a `motion` or `fleet` command carry, and returns what its proposer was told."""
    path = "/v1/motions" if words[0] == "motion" else "/v1/fleet-changes"
    said = accord.cli(*words, "-n", voters[0], "--json")
    if not said.startswith("{"):
        raise Unsure(said)
    proposed: dict[str, Any] = json.loads(said.splitlines()[0])
    for voter in voters[1:]:
        wait_for(lambda: accord.call(voter, "POST", f"{path}/{proposed['id']}/votes")[0] // 100 == 2, "a vote")
    for voter in voters:
        wait_for(lambda: any(item["id"] == proposed["id"] and item.get("carried") for item in accord.items(voter, path)), "the ruling")
    return proposed
