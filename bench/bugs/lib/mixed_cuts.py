"""As mixed_feeds.py, but the nations are 80 ms apart, and are cut off from each other while replicas freeze or die.

Usage: BOREAL_44=OLD_PROGRAM mixed_cuts.py PROGRAM SEED
"""
import os
import random
import shutil
import sys
import time
from typing import Any

from mixed_feeds import FREEZE_S, NATIONS, UPGRADED, Desks, judge, leader
from ops import Up, need, program, release, say


class Mixed(Up):
    """Runs under the old release's `boreal up`, which has the links."""

    def up(self, binary: Any = None, wait: int = 40) -> Any:
        """`boreal up` starts every process from its own file. That then becomes a script, which runs what is installed for a replica."""
        own = shutil.copy(self.binary, self.root + "/boreal")
        began = super().up(own, wait)
        for n in range(self.nations):
            self.install(self.binary, *self.names(n))
        with open(own + ".new", "w", opener=lambda path, flags: os.open(path, flags, 0o755)) as script:
            script.write('#!/bin/sh\nfor word; do case $word in */data/nation-*) exec "%s/${word##*/}/boreal" "$@";; esac; done\nexit 1\n' % self.path("programs"))
        os.rename(own + ".new", own)
        return began

    def take_away(self, how: str, victims: list[tuple[int, int]]) -> None:
        """Pauses or kills some replicas."""
        for n, replica in victims:
            self.lab(how, "--nation", n, "--replica", replica)


def cut(a: Mixed, desks: Desks, what: list[object], cut_s: int, how: str, nations: list[int], leaders: bool) -> None:
    """Makes a cut, and takes a replica of some nations away. That is as the cut heals, or in it if others can relay."""
    lags, relayed = len(desks.lags), "--link" in what
    desks.down.update(() if relayed else ((n, r) for n in range(NATIONS) for r in range(3)))
    a.lab("cut", *what)
    time.sleep(cut_s)
    victims = [(n, (leader(a, n) + (not leaders)) % 3) for n in nations]
    desks.down.update(victims)
    a.take_away(how, victims)
    if not relayed:
        a.lab("heal")
    desks.down.intersection_update(victims)
    time.sleep(FREEZE_S)
    a.lab("heal")
    a.lab("resume" if how == "pause" else "restart")
    for n in nations:
        need(lambda: a.ready(n), 1, "nation %d to be ready" % n)
    desks.down.clear()
    time.sleep(2)
    say("cut", *what, "for", cut_s, "s, and then", how, victims, "; latest:", max(desks.lags[lags:]))


def main() -> None:
    """Upgrades all nations but one, and then plays the cuts."""
    a, dice = Mixed(release(44), nations=NATIONS, stations=3 * NATIONS, satellites=4, replicas=3, speed=10), random.Random(int(sys.argv[2]))
    for n in UPGRADED:
        for replica in range(3):
            a.lab("restart", "--nation", n, "--replica", replica)
            need(lambda: a.ready(n), 1, "nation %d to be ready" % n)
        a.install(program(), *a.names(n))
        a.cli(n, "upgrade", "apply", binary=program())
        need(lambda: a.ready(n), 1, "nation %d to be upgraded" % n)
    desks = Desks(a)
    time.sleep(5)
    one, other, third = dice.sample(UPGRADED, 3)
    cut(a, desks, [one], 35, "pause", [one, other], True)
    cut(a, desks, [one, 3, "--reset"], 8, "pause", [one, other, 3], False)
    cut(a, desks, [one, other, "--link"], 8, "pause", [third, 3], True)
    cut(a, desks, [one, 3, "--link"], 8, "kill", [one, 3], True)
    cut(a, desks, [one, other, "--link", "--one-way"], 8, "pause", [one, other], True)
    cut(a, desks, [3], 8, "kill", [one, 3], True)
    judge(a, desks)


if __name__ == "__main__":
    main()
