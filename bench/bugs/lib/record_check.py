"""Judges a record of record_load.py against the promises.

Usage: record_check.py RECORD

record_plants.py proves these checks.
"""
import collections
import functools
import itertools
import json
import math
import sys
from typing import Any, Iterator

import loans
from loans import stamp

secs = functools.cache(loans.secs)
Json = dict[str, Any]
Key = tuple[int, str]
ENDED = ("executed", "expired", "cancelled", "refused")
AMOUNTS = ("energy_j", "storage_mb")
RANK = dict(queued=0, held=1, accepted=2, sealed=3, on_board=3, **dict.fromkeys(ENDED, 4))
SHORT = ("no_time", "no_energy", "no_storage", "lender_blocked", "partner_unreachable", "witnesses_unreachable")


def window(order: Json) -> tuple[int, int]:
    """A grant's start and end."""
    return secs(order["window"]["start"]), secs(order["window"]["end"])


def seconds_of(runs: list[Json]) -> Iterator[tuple[int, int]]:
    """Each second of some runs, with its epoch."""
    for run in runs:
        start = secs(run["start"])
        yield from zip(range(start, start + run["length_s"]), itertools.repeat(run["epoch"]))


def deed_name(deed: Json) -> tuple[int, int, int]:
    """What identifies a deed at every nation."""
    return deed["giver"], deed["mandate"], deed["number"]


class Judge:
    """The checks. Each method named check_* judges some promises."""

    def __init__(self, record: Json) -> None:
        self.record, self.nations = record, range(record["options"]["nations"])
        self.judged = collections.Counter[str]()
        self.broken = collections.defaultdict[str, list[Any]](list)
        self.orders = {(o["nation"], o["id"]): o for listed in record["orders"] for o in listed}
        self.grants = collections.defaultdict[int, list[Json]](list)
        self.calls = collections.defaultdict[str, list[Json]](list)
        self.answers: list[tuple[Json, Json, int, Json]] = []
        self.views = collections.defaultdict[Key, list[tuple[Json, Json]]](list)
        self.first_sent: dict[Key, float] = {}
        self.granted_by: dict[Key, float] = {}
        self.cancel_sent: dict[Key, float] = {}
        self.dealt: dict[tuple[int, int], int] = {}
        for order in self.orders.values():
            if "window" in order:
                self.grants[order["satellite"]].append(order)
        for call in sorted(record["calls"], key=lambda c: c["began"]):
            self.index(call)

    def index(self, call: Json) -> None:
        """Files what a call sent and showed."""
        kind, got, nation = call["kind"], call["got"], call["nation"]
        self.calls[kind].append(call)
        shown = got.get("items", []) if kind == "list" else [got]
        if kind in ("order", "batch"):
            requests = call["sent"].get("orders", [call["sent"]])
            results = got.get("results", [dict(status=call["status"], order=got)] * len(requests))
            shown = [r.get("order", r.get("problem")) for r in results]
            for request, result, answer in zip(requests, results, shown):
                self.first_sent.setdefault((nation, request["id"]), call["began"])
                self.answers.append((call, request, result["status"], answer))
        elif kind == "cancel":
            self.cancel_sent.setdefault((nation, call["path"].split("/")[3]), call["began"])
        elif kind == "quota" and call["status"] == 200:
            for holding in got["hours"][0]["nations"]:
                for second, _ in seconds_of([r for r in holding["runs"] if r["epoch"] == 0][:4]):
                    self.dealt[self.place_in_deal(got["satellite"], second)] = holding["nation"]
        for view in (v for v in shown if "serial" in v):
            key = nation, view["id"]
            self.views[key].append((call, view))
            if "window" in view:
                self.granted_by[key] = min(self.granted_by.get(key, math.inf), call["ended"])

    def place_in_deal(self, satellite: int, second: int) -> tuple[int, int]:
        """The deal repeats, so a second's first holder depends only on this."""
        model = self.record["satellites"][satellite]
        return satellite, second % (len(self.nations) * (model.get("slew_s", 0) + (20 if model["kind"] == "imaging" else 60)))

    def wall(self, mission: int) -> float:
        """A mission time as wall seconds since the start."""
        return float((mission - self.record["start"]) / self.record["options"]["speed"])

    def faults(self, began: float, ended: float) -> list[Json]:
        """The faults that touch a span of wall time."""
        return [f for f in self.record["faults"] if f["began"] <= ended and began <= f["ended"]]

    def answered(self, kind: str) -> list[Json]:
        """The successful calls of a kind."""
        return [c for c in self.calls[kind] if c["status"] // 100 == 2]

    def expect(self, name: str, holds: Any, *evidence: Any) -> None:
        """Counts one judgement."""
        self.judged[name] += 1
        if not holds:
            self.broken[name].append(evidence)

    def maybe_live(self, satellite: int, call: Json) -> list[Json]:
        """The grants that may have been in force during a call, or in the second before it."""
        return [o for o in self.grants[satellite] if self.first_sent[o["nation"], o["id"]] <= call["ended"]
                and (o.get("ran") != "no" or self.wall(secs(o["history"][-1]["at"])) >= call["began"] - 1)]

    def check_answers(self) -> None:
        """Each answer by itself."""
        for call in self.record["calls"]:
            self.expect("P43 no crash", call["status"] != 500, call)
            if not self.faults(call["began"] - 8, call["ended"]):
                self.expect("P38 answers", call["status"] not in (0, 503), call)
        self.expect("P43 no crash", not self.record["panics"], self.record["panics"])
        for status in self.record["status"]:
            self.expect("P33 recovers", status["ready"] and not any(status.get(k) for k in ("halted", "incidents", "earmarks")), status)
        for call in self.calls["invalid"]:
            self.expect("P22 P65 P146 invalid", call["status"] in (0, 400, 422, 503) and (call["nation"], call["sent"]["id"]) not in self.orders, call)
        for call, request, status, got in self.answers:
            if status in (0, 429, 503) or got.get("field") == "not_after" and self.wall(secs(request["not_after"])) <= call["ended"] + 0.1:
                continue
            self.expect("P21 P23 status", "state" in got and status == (409 if got["state"] == "refused" else 201 if "lane_number" in got else 202), status, got)
            if got.get("retryable"):
                self.expect("P180 names missing", got.get("missing") or got["reason"] in ("search_incomplete", "cutoff_too_close", "no_key"), got)
                self.expect("P181 newest attempt", got.get("attempt", 0) >= request.get("attempt", 0), call, got)
                self.expect("P126 silence needs a fault", self.faults(self.first_sent[call["nation"], got["id"]] - 8, call["ended"]), call["began"], got)
            if "window" in got:
                (start, end), length = window(got), request.get("duration_s", 4)
                self.expect("P24 fits", request.get("not_before", "") <= stamp(start) and stamp(end) <= request["not_after"]
                            and end - start == length and request.get("satellite", got["satellite"]) == got["satellite"], request, got)
                model = self.record["satellites"][got["satellite"]]
                usual = (200, 100) if model["kind"] == "imaging" else (50, 5)
                self.expect("P400 amounts", all(got[a] == request.get(a, length * u) for a, u in zip(AMOUNTS, usual)), request, got)
                if "target" in request and "view" in got:
                    lit = model["sensor"] == "radar" or got["view"]["sun_elevation_deg"] >= 10
                    self.expect("P600 stated view", lit and got["view"]["off_nadir_deg"] <= 45, got)

    def check_reads(self) -> None:
        """No view of an order goes back on one that was answered before it began."""
        last = dict(began=self.record["listed"], ended=math.inf)
        for key, views in self.views.items():
            self.expect("P1 saved", key in self.orders, views[0][1])
            for (earlier, a), (later, b) in itertools.product(views, views + [(last, self.orders.get(key, views[-1][1]))]):
                if earlier["ended"] >= later["began"] or a.get("retryable") and b.get("attempt", 0) > a.get("attempt", 0):
                    continue
                fixed = ["serial", "window", "lane_number"]
                if a["state"] in ENDED and a["ran"] in ("yes", "no"):
                    fixed += ["state", "reason", "ran"]
                self.expect("P19 P20 P46 never changes", RANK[a["state"]] <= RANK[b["state"]] and all(a[f] == b.get(f) for f in fixed if f in a), a, b)
                if a.get("data", {}).get("state") == "down":
                    self.expect("P640 down is final", a["data"] == b.get("data"), a, b)
        for call in self.calls["read"] + self.calls["cancel"]:
            if call["status"] == 404 or call["got"].get("code") == "unknown":
                views = self.views.get((call["nation"], call["path"].split("/")[3]), [])
                self.expect("P12 own reads", all(c["ended"] > call["began"] for c, _ in views), call)
        for listed in self.record["orders"] + self.record["claims"]:
            self.expect("P47 listed once", len({(o["nation"], o["serial"]) for o in listed}) == len(listed))

    def check_lists(self) -> None:
        """Lists have own grants at once, and partners' soon, or say that they don't."""
        for call in self.answered("list") + self.answered("claims"):
            query = dict(part.split("=") for part in call["path"].split("?")[1].split("&"))
            listed = {(o["nation"], o["serial"]) for o in call["got"]["items"]}
            calm = not self.faults(call["began"] - 10, call["ended"])
            for order in [] if call["got"].get("next") else self.grants[int(query["satellite"])]:
                age = call["began"] - self.granted_by.get((order["nation"], order["id"]), math.inf)
                if age < 0 or order["window"]["start"] < query["from"] or (order["nation"] == call["nation"]) != (call["kind"] == "list"):
                    continue
                has = (order["nation"], order["serial"]) in listed
                evidence = {k: v for k, v in call.items() if k != "got"}, age, order
                if call["kind"] == "list":
                    self.expect("P12 own lists", has, *evidence)
                    continue
                if age > 5:
                    self.expect("P50 P132 unheard", has or order["nation"] in call["got"].get("unheard", []), *evidence)
                if age > 10 and calm:
                    self.expect("P13 ten seconds", has, *evidence)
        for nation in self.nations:
            claims = {(c["nation"], c["serial"]): c for c in self.record["claims"][nation] if c["nation"] != nation}
            self.expect("P49 private", not any(c.keys() & {"id", "note", "target"} for c in claims.values()))
            for order in (o for o in itertools.chain(*self.grants.values()) if o["nation"] != nation):
                claim = claims.pop((order["nation"], order["serial"]), {})
                self.expect("P170 claims true", claim.get("start") == order["window"]["start"] and (
                    order["state"] not in ENDED or all(claim.get(f) == order[f] for f in ("state", "ran") + AMOUNTS)), nation, claim, order)
            self.expect("P49 private", not claims, list(claims.values())[:2])

    def check_watches(self) -> None:
        """A watch that has shown an order shows its ending too, if it lasts long enough."""
        for watch in (w for w in self.record["watches"] if w["events"]):
            newest: dict[int, Json] = {}
            for _, view in watch["events"]:
                self.expect("P48 watch", RANK[newest.get(view["serial"], view)["state"]] <= RANK[view["state"]], view)
                newest[view["serial"]] = view
            mine = {o["serial"]: o for o in self.record["orders"][watch["nation"]]}
            reached = max((mine[s]["history"][-1]["at"] for s, v in newest.items() if s in mine and v.get("ran") in ("yes", "no")), default="")
            for serial, order in mine.items():
                if order["state"] in ENDED and order["history"][-1]["at"] < reached and self.first_sent[order["nation"], order["id"]] > watch["began"]:
                    self.expect("P48 watch", newest.get(serial, {}).get("state") == order["state"], newest.get(serial), order)

    def check_endings(self) -> None:
        """Endings agree with the satellites' own logs."""
        events = collections.defaultdict[tuple[str, int, int], list[Json]](list)
        revoked, busy_until = collections.Counter[tuple[int, int]](), collections.Counter[int]()
        for line in self.record["on_board"]:
            lane = line["satellite"], line["nation"]
            events[line["event"], line["nation"], line.get("command", line.get("data", {})).get("order")].append(line)
            if line["event"] == "mandate_revoked":
                revoked[lane] = max(revoked[lane], line["mandate"])
            if line["event"] == "executed":
                self.expect("P18 P58 revoked on board", line["mandate"] > revoked[lane], line)
                self.expect("P3 on board", line["command"]["start"] >= busy_until[lane[0]], line)
                busy_until[lane[0]] = line["command"]["start"] + line["command"]["duration_s"]
        for key, order in self.orders.items():
            runs, ends, downs = (events[e, order["nation"], order["serial"]] for e in ("executed", "finished", "downlinked"))
            self.expect("P2 P30 ends", order["state"] in ENDED, order)
            self.expect("P10 once", len(runs) <= 1, order)
            self.expect("P26 P93 true ending", {"yes": runs and ends, "no": not runs, "partly": runs}.get(order.get("ran"), True), order)
            if order["state"] == "cancelled":
                self.expect("P27 cancel was asked", key in self.cancel_sent, order)
            if order["state"] == "executed" and runs and "reason" not in order:
                self.expect("P31 P171 on time", abs(runs[0]["at"] - window(order)[0]) <= 7, runs, order)
            if order.get("data", {}).get("state") == "down":
                self.expect("P640 came down", any(d["data"]["station"] == order["data"]["came"]["station"] for d in downs), downs, order)
            if order.get("ran") in ("unknown", "partly"):
                self.expect("P28 doubt needs a restart", any(f.get("satellite") == order["satellite"] for f in self.record["faults"]), order)
            if "window" in order and not self.faults(self.first_sent[key] - 3, self.wall(window(order)[1])):
                restarted = any(f.get("satellite") == order["satellite"] for f in self.faults(0, self.wall(window(order)[1])))
                self.expect("P32 grants run", order["state"] != "expired" or restarted or key in self.cancel_sent, order)
        for grants, nation in itertools.product(self.grants.values(), self.nations):
            numbers = [o["lane_number"] for o in sorted((o for o in grants if o["nation"] == nation and o["state"] == "executed"), key=window)]
            self.expect("P11 lane order", numbers == sorted(set(numbers)), nation, numbers)

    def check_overlaps(self) -> None:
        """Grants that were surely in force together share no second, and fit the budgets."""
        for satellite, grants in self.grants.items():
            spans = []
            for order in grants:
                key, until = (order["nation"], order["id"]), math.inf
                if order.get("ran") == "no":
                    until = min(self.cancel_sent.get(key, math.inf), self.wall(secs(order["history"][-1]["at"])) - 1)
                spans.append((self.granted_by.get(key, self.record["listed"]), until, *window(order), order))
            for since, _, start, end, order in (s for s in spans if s[0] < s[1]):
                live, slew = [s for s in spans if s[0] <= since < s[1]], order.get("slew_s", 0)
                rivals = [o for _, _, s, e, o in live if o is not order and s - slew < end and start - slew < e]
                self.expect("P3 no overlap", not rivals, order, rivals)
                used = [sum(o[a] for _, _, s, _, o in live if s // 3600 == start // 3600) for a in AMOUNTS]
                self.expect("P4 budgets", all(u <= self.record["satellites"][satellite][a] for u, a in zip(used, AMOUNTS)), used, order)

    def check_quota(self) -> None:
        """Each second has one chain of holders, and every grant rests on its nation's place in that chain."""
        deeds = {deed_name(d): d for listed in self.record["deeds"] for d in listed}
        for nation, listed in enumerate(self.record["deeds"]):
            lacking = deeds.keys() - set(map(deed_name, listed))
            self.expect("P54 same deeds", not lacking, nation, len(lacking), [deeds[k] for k in lacking][:2])
            for deed in listed:
                self.expect("P8 P141 arrives", not deed.get("pending") and not deed.get("in_transit"), nation, deed)
        moves: dict[tuple[int, int, int], Json] = {}
        for deed in deeds.values():
            self.expect("P9 given once", all([moves.setdefault((deed["satellite"], *s), deed) is deed for s in seconds_of(deed.get("runs", []))]), deed)

        def holds(nation: int, satellite: int, second: int, epoch: int) -> bool:
            if epoch == 0:
                return self.dealt.get(self.place_in_deal(satellite, second), nation) == nation
            return moves.get((satellite, second, epoch), {}).get("receiver") == nation

        for deed in deeds.values():
            self.expect("P54 giver held it", all(holds(deed["giver"], deed["satellite"], s, e - 1) for s, e in seconds_of(deed.get("runs", []))), deed)
        for order in itertools.chain(*self.grants.values()):
            (start, end), epochs = window(order), [e["epoch"] for e in order.get("epochs", []) for _ in range(e["length_s"])]
            claim = itertools.zip_longest(range(start - order.get("slew_s", 0), end), epochs, fillvalue=0)
            self.expect("P7 within quota", all(holds(order["nation"], order["satellite"], s, e) for s, e in claim), order)
            self.expect("P7 P701 loan counted", order.get("reason") != "loan_unconfirmed", order)
        for call in self.answered("quota"):
            capacity = dict(self.record["satellites"][call["got"]["satellite"]], seconds=3600)
            held = {a: sum(h["held"][a] for h in call["got"]["hours"][0]["nations"]) for a in AMOUNTS + ("seconds",)}
            self.expect("P9 quota sum", all(held[a] <= capacity[a] for a in held), call["path"], held)

    def check_refusals(self) -> None:
        """No order is refused for quota where its nation's untouched share had room, or for a lane that isn't in its way."""
        for call, request, _, got in self.answers:
            nation, satellite = call["nation"], request.get("satellite", -1)
            if got.get("state") != "refused" or "not_before" not in request or self.first_sent[nation, got["id"]] != call["began"]:
                continue
            mine = [(*window(o), o) for o in self.maybe_live(satellite, call) if o["nation"] == nation]
            slew, length = self.record["satellites"][satellite].get("slew_s", 0), request["duration_s"]
            now = secs((got.get("history") or self.orders[nation, got["id"]]["history"])[0]["at"])
            lane_end = max([now] + [e for _, e, o in mine for step in o["history"]
                                    if (step["state"] == "accepted" or step.get("acknowledged")) and secs(step["at"]) <= now]) + slew
            if got["reason"] == "no_pass":
                later = [o for o in self.grants[satellite] if self.first_sent[o["nation"], o["id"]] > call["ended"]
                         and window(o)[0] + length <= secs(request["not_after"])]
                revoking = any(f["kind"] == "mandate" for f in self.faults(call["began"] - 10, call["ended"]))
                self.expect("P29 no_pass", not later or revoking, call["began"], got, later[:1])
            if got["reason"] == "behind_lane":
                self.expect("P29 behind_lane", lane_end > secs(request["not_before"]), call["began"], got)
            if got["reason"] in ("revoked", "uncleared"):
                self.expect("P29 revoked", any(f.get("nation") == nation for f in self.faults(call["began"] - 20, call["ended"])), call["began"], got)
            if got["reason"] not in SHORT:
                continue
            given = [d for d in self.record["deeds"][nation] if (d["giver"], d["satellite"]) == (nation, satellite) and d["taken"] <= stamp(now)]
            gone = {s for d in given for s, _ in seconds_of(d.get("runs", []))}.union(*(range(s - slew, e) for s, e, _ in mine))
            spent = [(secs(d["hour"]), d) for d in given] + [(s, o) for s, _, o in mine]
            fits = [start for start in range(max(secs(request["not_before"]), lane_end, now + 7200), secs(request["not_after"]) - length + 1)
                    if all(s not in gone and self.dealt.get(self.place_in_deal(satellite, s)) == nation for s in range(start - slew, start + length))
                    and all(got[a] + sum(x[a] for s, x in spent if s // 3600 == start // 3600)
                            <= self.record["satellites"][satellite][a] // len(self.nations) for a in AMOUNTS)]
            self.expect("P6 P14 own quota", not fits, call["began"], [stamp(s) for s in fits[:1]], got)

    def check_administration(self) -> None:
        """Gifts, policies, mandates and the audit trail."""
        gifts: dict[Key, tuple[int, int, int]] = {}
        for call in self.answered("gift"):
            name = deed_name(call["got"])
            whole = all(call["got"][a] == call["sent"][a] for a in AMOUNTS + ("seconds",))
            self.expect("P55 gift once and whole", whole and gifts.setdefault((call["nation"], call["sent"]["id"]), name) == name, call)
        steps: dict[tuple[int, int, int], int] = {}
        for call in self.answered("deeds"):
            for deed in call["got"]["items"]:
                step = 0 if deed.get("pending") else 1 if deed.get("in_transit") else 2
                self.expect("P107 deeds advance", step >= steps.get(deed_name(deed), 0), call["began"], call["replica"], deed)
                steps[deed_name(deed)] = step
        winners: dict[tuple[int, int], Json] = {}
        for call in self.answered("set policy"):
            revision = call["nation"], call["sent"]["revision"]
            unchanged = any(r["nation"] == call["nation"] and r["got"] == call["sent"] == call["got"] for r in self.calls["policy"])
            self.expect("P121 one change a revision", unchanged or winners.setdefault(revision, call) is call, call)
            for read in (r for r in self.answered("policy") if r["nation"] == call["nation"] and r["began"] > call["ended"]):
                self.expect("P1006 policy kept", read["got"]["revision"] > call["got"]["revision"] or read["got"] == call["got"], call, read)
        newest: dict[tuple[int, int, int], tuple[int, bool]] = {}
        for call in self.answered("mandates"):
            for mandate in call["got"]["items"]:
                for satellite in mandate.get("satellites", range(len(self.record["satellites"]))):
                    place, state = (call["nation"], mandate["nation"], satellite), (mandate["mandate"], mandate["revoked"])
                    self.expect("P57 revoked stays", state >= newest.get(place, state), call)
                    newest[place] = state
        for nation in self.nations:
            words = {word.strip('",:') for act in self.record["audit"][nation] for word in act["detail"].split()}
            for order in self.record["orders"][nation]:
                self.expect("P52 audit", order["id"] in words, order)

    def run(self) -> "Judge":
        """Runs every check."""
        for name in dir(self):
            if name.startswith("check_"):
                getattr(self, name)()
        return self


def main() -> None:
    """Prints the verdict, and exits 1 if a promise broke."""
    with open(sys.argv[1]) as file:
        record = json.load(file)
    judge = Judge(record).run()
    print(len(record["calls"]), "calls,", len(judge.orders), "orders,", len(record["faults"]), "faults,", len(record["deeds"][0]), "deeds")
    print(dict(collections.Counter(f"{'granted ' * ('window' in o)}{o['state']} {o.get('reason', '')}" for o in judge.orders.values())))
    print("judged:", dict(judge.judged))
    for name, cases in judge.broken.items():
        print("BROKEN", name, len(cases), "of", judge.judged[name])
        for case in cases[:3]:
            print("   ", json.dumps(case)[:1500])
    sys.exit(bool(judge.broken))


if __name__ == "__main__":
    main()
