"""Judges a record of fits_load.py, by the checks of record_check.py and some more.

Usage: fits_check.py RECORD [--strict]

A stop of all processes counts as a fault, unless --strict is given. That shows what the stops alone cost.
"""
import collections
import json
import sys

from record_check import Judge, window


class FitsJudge(Judge):
    """Adds checks of the requests that only fits_load.py sends."""

    def check_tokens(self) -> None:
        """A token works from its making until its revocation, and each is made once."""
        for call in self.calls["live token"]:
            self.expect("P46 new token works", call["status"] in (0, 200, 503), call)
        for call in self.calls["dead token"]:
            self.expect("P64 revoked token", call["status"] in (0, 401, 503), call)
        for call in self.calls["make token"]:
            self.expect("write id: token made once", call["status"] in (0, 200, 201, 429, 503) or call["got"]["code"] == "already_done", call)
        for call in self.calls["revoke token"]:
            self.expect("P78 revocation repeats", call["status"] in (0, 200, 204, 429, 503), call)

    def check_closures(self) -> None:
        """A read shows the last answered closing or opening of a station."""
        for verb in ("close", "open"):
            for read in self.answered("after " + verb):
                write = [c for c in self.answered(verb) if c["nation"] == read["nation"] and c["ended"] <= read["began"]][-1]
                shown = any(o["station"] == read["nation"] and o["start"] == write["sent"]["start"] for o in read["got"]["items"])
                self.expect("P46 closures read back", shown == (verb == "close"), write, read)

    def check_windows(self) -> None:
        """No order gets a window that had opened before it was first sent."""
        for key, order in self.orders.items():
            if "window" in order:
                self.expect("P713 window is ahead", self.wall(window(order)[0]) > self.first_sent[key], order)

    def check_searches(self) -> None:
        """STAPI's opportunities lie in their range and come earliest first, and its list has no order twice."""
        for call in self.answered("stapi search"):
            since, until = call["sent"]["datetime"].split("/")
            spans = [f["properties"]["datetime"].split("/") for f in call["got"]["features"]]
            starts = [start for start, _ in spans]
            self.expect("P1031 search", starts == sorted(starts) and all(since <= start < end <= until for start, end in spans), call)
        for call in self.answered("stapi list"):
            names = [f["id"] for f in call["got"]["features"]]
            self.expect("P51 same orders", len(set(names)) == len(names) and all((call["nation"], n) in self.orders for n in names), names)
        for call in self.answered("status"):
            self.expect("P1090 no halt or incident", not call["got"].get("halted") and not call["got"].get("incidents"), call)


def main() -> None:
    """Prints the verdict, and exits 1 if a promise broke."""
    with open(sys.argv[1]) as file:
        record = json.load(file)
    print(len(record["calls"]), "calls,", len(record["faults"]), "faults,", len(record["fits"]), "stops")
    if "--strict" not in sys.argv:
        record["faults"] += [dict(fit, satellite=s) for fit in record["fits"] for s in range(len(record["satellites"]))]
    judge = FitsJudge(record).run()
    print(dict(collections.Counter(f"{'granted ' * ('window' in o)}{o['state']} {o.get('reason', '')}" for o in judge.orders.values())))
    print("judged:", dict(judge.judged))
    for name, cases in judge.broken.items():
        print("BROKEN", name, len(cases), "of", judge.judged[name])
        for case in cases[:3]:
            print("   ", json.dumps(case)[:1500])
    sys.exit(bool(judge.broken))


if __name__ == "__main__":
    main()
