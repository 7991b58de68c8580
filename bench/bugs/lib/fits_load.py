"""The load of record_load.py, with STAPI, tokens and closures added, on a machine that runs in fits and starts.

Usage: fits_load.py BOREAL RECORD --stops 0.3,2 --runs 0.1,1 [--faults replica,link,disk,station,satellite,mandate]

fits_check.py judges the record.
"""
import argparse
import http.client
import itertools
import json
import os
import random
import subprocess
import sys
import time
from typing import Any

import fits
from loans import Accord, stamp
from record_load import SATELLITES, Json, Trial, spawn


class FitfulTrial(Trial):
    """A trial with more kinds of request, whose processes are all stopped and continued."""

    def ask(self, kind: str, nation: int, method: str, path: str, body: Any = None, **headers: str) -> tuple[int, Json]:
        """Calls a random replica with some headers, and records the call."""
        profile, replica, began = self.accord.nations[nation], random.randrange(self.options.replicas), self.elapsed()
        link = http.client.HTTPConnection(profile["endpoints"][replica].split("//")[1], timeout=7)
        sent = {"Authorization": "Bearer " + profile["token"], "Content-Type": "application/json"}
        try:
            link.request(method, path, None if body is None else json.dumps(body), sent | {k.replace("_", "-"): v for k, v in headers.items()})
            answer = link.getresponse()
            status, got = answer.status, json.loads(answer.read() or "{}")
        except (OSError, ValueError, http.client.HTTPException):
            status, got = 0, {}
        link.close()
        self.calls.append(dict(kind=kind, nation=nation, replica=replica, path=path, sent=body, headers=headers, status=status, got=got,
                               began=began, ended=self.elapsed()))
        return status, got

    def write(self, kind: str, nation: int, method: str, path: str, body: Any = None) -> tuple[int, Json]:
        """Sends a write under one id until it has a final answer."""
        name = f"w{random.getrandbits(60)}"
        while True:
            status, got = self.ask(kind, nation, method, path, body, Boreal_Write_Id=name)
            if status not in (0, 429, 503) or not self.reading:
                return status, got
            time.sleep(0.2)

    def doorkeeper(self, nation: int) -> None:
        """Makes a token, uses it, revokes it, and uses it again."""
        for i in itertools.takewhile(lambda _: self.loading, itertools.count()):
            secret = self.write("make token", nation, "POST", "/v1/tokens", dict(name=f"t{i}", role="read"))[1].get("secret")
            if secret:
                self.ask("live token", nation, "GET", "/v1/policy", Authorization="Bearer " + secret)
            if self.write("revoke token", nation, "DELETE", f"/v1/tokens/t{i}")[0] // 100 == 2 and secret:
                self.ask("dead token", nation, "GET", "/v1/policy", Authorization="Bearer " + secret)
            time.sleep(0.7)

    def planner(self, nation: int) -> None:
        """Closes and opens a station for an hour that no order needs, and reads each change back."""
        path = f"/v1/stations/{nation}"
        while self.loading:
            start = self.now() + 40 * 3600
            span = dict(start=stamp(start), end=stamp(start + 3600))
            for verb, body in (("close", dict(span, reason="repairs")), ("open", {})):
                if self.write(verb, nation, "POST", f"{path}/{verb}", body)[0] // 100 == 2:
                    self.ask("after " + verb, nation, "GET", "/v1/outages")
                time.sleep(3)

    def searcher(self, nation: int) -> None:
        """Searches one place and range through both doors, several times."""
        while self.loading:
            start, place = self.now() + 12 * 3600, [random.randrange(-180, 180), random.randrange(50, 80)]
            since, until = stamp(start), stamp(start + 4 * 3600)
            for _ in range(3):
                self.ask("stapi search", nation, "POST", "/stapi/products/imaging/opportunities",
                         dict(datetime=f"{since}/{until}", geometry=dict(type="Point", coordinates=place), limit=100))
                self.ask("passes", nation, "GET", f"/v1/passes?satellite={place[0] % SATELLITES}&limit=20")
                self.ask("status", nation, "GET", "/v1/status")
                self.ask("stapi list", nation, "GET", "/stapi/orders?limit=20")
                time.sleep(0.6)

    def play(self) -> Json:
        """Runs the load and the fits, and returns the record."""
        options = self.options
        stopper = subprocess.Popen([sys.executable, fits.__file__, str(os.getpid() if options.desks_too else self.accord.up.pid),
                                    "--stops", options.stops, "--runs", options.runs, "--spread", options.spread,
                                    "--seconds", str(options.seconds)], stdout=open(self.accord.root + "/fits", "w"))
        for work, nation in itertools.product((self.doorkeeper, self.planner, self.searcher), self.nations):
            spawn(work, nation)
        try:
            record = super().play()
        finally:
            stopper.terminate()
            stopper.wait()
        with open(self.accord.root + "/fits") as file:
            stops = [dict(s, kind="fit", began=s["began"] - self.wall, ended=s["ended"] - self.wall) for s in map(json.loads, file)]
        return dict(record, fits=stops)


def main() -> None:
    """Plays one trial, and saves its record."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("boreal")
    parser.add_argument("record")
    parser.add_argument("--desks-too", action="store_true", help="stop the clients along with the Accord")
    defaults = dict(faults="", stops="0.3,1,2,4", runs="0.1,0.5,2", spread="0", rtt="80ms",
                    pause=0.3, nations=5, replicas=3, speed=120, seconds=90, seed=1)
    for name, default in defaults.items():
        parser.add_argument("--" + name, type=type(default), default=default)
    options = parser.parse_args()
    accord = Accord(options.boreal, options.nations, options.replicas, max(12, 3 * options.nations), SATELLITES, options.speed,
                    extra=("--satellites-per-process", "1", "--rtt", options.rtt))
    try:
        record = FitfulTrial(accord, options).play()
        with open(options.record, "w") as file:
            file.write(json.dumps(record))
    finally:
        accord.stop()


if __name__ == "__main__":
    main()
