"""Plays record_load.py with faults that overlap, and with blackouts and reserves. Judges it by record_check.py and some more checks.

Usage: record_storm.py BOREAL RECORD [SEED [NATIONS]]. A record that exists is only judged.
"""
import argparse
import collections
import itertools
import json
import os
import random
import sys
import time

from loans import Accord, stamp
from record_check import AMOUNTS, Judge, deed_name, secs, window
from record_load import SATELLITES, Json, Trial, spawn

RESERVE_PERCENT, RESERVING = 40, 1


class Storm(Trial):
    """Replicas, stations and satellites each fail on their own, and so at the same time."""

    def strike(self, kind: str, names: list[int]) -> None:
        """Breaks and mends one process after another, of some nations, stations or satellites."""
        rnd = random.Random(f"{self.options.seed} {kind} {names}")
        while self.loading:
            time.sleep(rnd.choice([2, 4, 8]))
            number, how = rnd.choice(names), rnd.choice(["kill", "kill", "pause"])
            target, disk = f"--{kind} {number}", f"{kind}-{number}"
            if kind == "replica":
                replica = rnd.choice(["0", "all"])
                target, disk = f"-n {number} --replica {replica}", f"nation-{number}-replica-0" * (replica == "0")
            record: Json = {"kind": kind, kind: number, "how": how, "targets": [target], "began": self.elapsed()}
            self.lab(f"{how} {target}")
            time.sleep(rnd.choice([0.3, 1, 2, 5]))
            if how == "kill" and disk and rnd.random() < 0.7:
                self.swap_disk(disk)
                record["disk"] = disk
            self.lab(f"{'restart' if how == 'kill' else 'resume'} {target}")
            self.faults.append(dict(record, ended=self.elapsed()))

    def pilot(self) -> None:
        """Closes and opens satellites, at whichever nation may."""
        rnd = random.Random(f"{self.options.seed} pilot")
        while self.loading:
            time.sleep(rnd.uniform(1, 4))
            satellite, start = rnd.randrange(SATELLITES), self.now() + rnd.randrange(7200)
            verb, body = rnd.choice([("close", dict(start=stamp(start), end=stamp(start + rnd.randint(600, 3000)), reason="a burn")), ("open", {})])
            for nation in self.nations:
                self.call(verb, nation, "POST", f"/v1/satellites/{satellite}/{verb}", body)

    def play(self) -> Json:
        """Starts the further faults, and then the load."""
        self.call("reserve", RESERVING, "PUT", "/v1/policy", dict(reserve_percent=RESERVE_PERCENT, barred_partners=[], barred_satellites=[]))
        stations = self.accord.items(0, "/v1/stations")
        for half in (0, 1):
            spawn(self.strike, "station", [s["station"] for s in stations if s["nation"] % 2 == half])
            spawn(self.strike, "replica", list(self.nations[half::2]))
        spawn(self.strike, "satellite", list(range(2, SATELLITES)))
        spawn(self.pilot)
        return super().play()


class StormJudge(Judge):
    """Adds blackouts, reserves, restarts on board and data."""

    def check_blackouts(self) -> None:
        """Nothing runs in a blackout that is on board, and none is blamed that nobody announced."""
        announced = collections.defaultdict[int, list[tuple[int, int]]](list)
        for call in (c for c in self.calls["close"] if c["status"] // 100 != 4):
            announced[int(call["path"].split("/")[3])].append((secs(call["sent"]["start"]), secs(call["sent"]["end"])))
        for order in (o for o in self.orders.values() if o.get("reason") == "blackout" and not o.get("retryable")):
            start, end = window(order) if "window" in order else (secs(order.get("not_before", stamp(0))), secs(order["not_after"]))
            slew = self.record["satellites"][order["satellite"]].get("slew_s", 0)
            self.expect("P27 P29 blackout", any(s < end and start - slew < e for s, e in announced[order["satellite"]]), order)
        if any(f["kind"] == "mandate" for f in self.record["faults"]):
            return  # whose list counts then depends on the rulings
        aboard: dict[tuple[int, int], list[list[int]]] = {}
        for line in self.record["on_board"]:
            if line["event"] == "blackouts_set":
                aboard[line["satellite"], line["boot"]] = line.get("closed", [])
            elif line["event"] == "executed":
                start, end = line["command"]["start"], line["command"]["start"] + line["command"]["duration_s"]
                for since, until in aboard.get((line["satellite"], line["boot"]), []):
                    self.expect("blackout on board", end <= since or until <= start, line)

    def check_reserve(self) -> None:
        """No loan or return leaves less than the reserve, in an hour of which nothing was given away."""
        gifts = {(c["sent"]["satellite"], c["sent"]["hour"]) for c in self.calls["gift"] if c["nation"] == RESERVING}
        net = collections.Counter[tuple[int, str, str]]()
        for deed, amount in itertools.product(self.record["deeds"][RESERVING], AMOUNTS):
            place = deed["satellite"], deed["hour"], amount
            net[place] += deed[amount] * ((deed["receiver"] == RESERVING) - (deed["giver"] == RESERVING))
            share = self.record["satellites"][deed["satellite"]][amount] // len(self.nations)
            if deed["giver"] == RESERVING and place[:2] not in gifts:
                self.expect("P56 reserve", share + net[place] >= share * RESERVE_PERCENT // 100, deed_name(deed), place)

    def check_restarts(self) -> None:
        """A doubt about a run, its time or its data has a fault to explain it."""
        for order in itertools.chain(*self.grants.values()):
            opens, ended = self.wall(window(order)[0]), self.wall(secs(order["history"][-1]["at"]))
            aboard = [f for f in self.faults(opens - 5, self.record["listed"]) if f.get("satellite") == order["satellite"]]
            if order.get("reason") == "no_record":
                self.expect("P106 no_record", any(f["how"] == "kill" and f["began"] < ended for f in aboard), order)
            if order.get("data", {}).get("state") in ("unknown", "lost"):
                self.expect("data in doubt needs a restart", aboard, order)
            if order["state"] == "executed":
                self.expect("P171 true clocks give true times", "reason" not in order, order)
            if order["state"] == "expired":
                self.expect("P3 P7 refused on board", order["reason"] in ("missed", "no_record", "cut_short", "blackout", "revoked"), order)


def main() -> None:
    """Exits 1 if a promise broke."""
    boreal, path, *numbers = sys.argv[1:]
    seed, nations = [*map(int, numbers), *[1, 4][len(numbers):]]
    if not os.path.exists(path):
        options = argparse.Namespace(nations=nations, replicas=3, speed=120, seconds=150, seed=seed, pause=0.3, faults="link" + ",mandate" * (seed % 2))
        accord = Accord(boreal, nations, 3, 3 * nations, SATELLITES, options.speed, extra=("--satellites-per-process", "1"))
        try:
            record = Storm(accord, options).play()
        finally:
            accord.stop()
        with open(path, "w") as file:
            file.write(json.dumps(record))
    with open(path) as file:
        judge = StormJudge(json.load(file)).run()
    print(len(judge.record["calls"]), "calls,", len(judge.orders), "orders,", len(judge.record["faults"]), "faults; judged:", dict(judge.judged))
    for name, cases in judge.broken.items():
        print("BROKEN", name, len(cases), "of", judge.judged[name], *(f"\n    {json.dumps(case)[:1500]}" for case in cases[:2]))
    sys.exit(bool(judge.broken))


if __name__ == "__main__":
    main()
