"""Spoils a record once for each check of record_check.py, and exits 0 only if every check notices.

Usage: record_plants.py RECORD
"""
import itertools
import json
import pickle
import sys
from typing import Any, Callable

from loans import stamp
from record_check import Json, Judge


def plants(j: Judge) -> dict[str, tuple[Callable[[], None], Callable[[], Any]]]:
    """For each promise, its check and a change to the record that the check must notice."""
    record = j.record
    ran = [o for o in j.grants[0] if o["state"] == "executed" and o["nation"] == 0 and (0, o["id"]) in j.granted_by]
    order, other = ran[:2]
    run = next(e for e in record["on_board"] if e["event"] == "executed" and (e["nation"], e["command"]["order"]) == (0, order["serial"]))
    grant = next(got for _, request, _, got in j.answers if "window" in got and "view" in got)
    deed = next(d for d in record["deeds"][-1] if d.get("runs"))
    calm = dict(nation=0, began=1e5, ended=1e5, status=503)

    def refusal(reason: str, attempt: int = 0, **more: Any) -> None:
        start = record["start"] + 40 * 3600
        request = dict(id="planted", satellite=0, duration_s=4, not_before=stamp(start), not_after=stamp(start + 600), attempt=attempt)
        j.first_sent[0, "planted"], j.first_sent[0, order["id"]] = calm["began"], calm["ended"] + 1
        j.answers.append((calm, request, 409, dict(id="planted", state="refused", reason=reason, energy_j=800, storage_mb=400,
                                                   history=[dict(at=stamp(record["start"]))], **more)))

    def empty(kind: str) -> None:
        for call in j.answered(kind):
            call["got"]["items"] = []

    def expire_calmly() -> None:
        record["faults"].clear()
        j.cancel_sent.clear()
        for o in itertools.chain(*j.grants.values()):
            o["state"] = "expired" if o is order else "cancelled"

    answers, reads, lists, endings, quota, admin = (j.check_answers, j.check_reads, j.check_lists, j.check_endings, j.check_quota, j.check_administration)
    return {
        "P43 no crash": (answers, lambda: record["calls"][0].update(status=500)),
        "P38 answers": (answers, lambda: record["calls"].append(calm)),
        "P33 recovers": (answers, lambda: record["status"][0].update(ready=False)),
        "P22 P65 P146 invalid": (answers, lambda: j.calls["invalid"][0].update(status=201)),
        "P21 P23 status": (answers, lambda: grant.update(state="refused")),
        "P180 names missing": (answers, lambda: refusal("partner_unreachable", retryable=True)),
        "P181 newest attempt": (answers, lambda: refusal("search_incomplete", 1, retryable=True)),
        "P126 silence needs a fault": (answers, lambda: refusal("station_unreachable", retryable=True)),
        "P24 fits": (answers, lambda: grant["window"].update(end=stamp(0))),
        "P400 amounts": (answers, lambda: grant.update(energy_j=1)),
        "P600 stated view": (answers, lambda: grant["view"].update(off_nadir_deg=46)),
        "P1 saved": (reads, lambda: j.orders.pop((0, order["id"]))),
        "P19 P20 P46 never changes": (reads, lambda: order.update(window=other["window"])),
        "P640 down is final": (reads, lambda: [o.pop("data") for o in ran]),
        "P12 own reads": (reads, lambda: j.calls["read"].append(dict(calm, status=404, path="/v1/orders/" + order["id"]))),
        "P47 listed once": (reads, lambda: record["orders"][0].append(order)),
        "P12 own lists": (lists, lambda: empty("list")),
        "P50 P132 unheard": (lists, lambda: empty("claims")),
        "P13 ten seconds": (lists, lambda: empty("claims")),
        "P49 private": (lists, lambda: [c.update(note="private") for c in record["claims"][0]]),
        "P170 claims true": (lists, lambda: order.update(ran="no")),
        "P48 watch": (j.check_watches, lambda: [w.update(events=w["events"][::2]) for w in record["watches"]]),
        "P18 P58 revoked on board": (endings, lambda: record["on_board"].insert(0, dict(run, event="mandate_revoked"))),
        "P3 on board": (endings, lambda: run["command"].update(duration_s=9000)),
        "P2 P30 ends": (endings, lambda: order.update(state="sealed")),
        "P10 once": (endings, lambda: record["on_board"].append(run)),
        "P26 P93 true ending": (endings, lambda: order.update(ran="no")),
        "P27 cancel was asked": (endings, lambda: [o.update(state="cancelled") for o in ran]),
        "P31 P171 on time": (endings, lambda: (run.update(at=run["at"] + 20), order.pop("reason", None))),
        "P640 came down": (endings, lambda: order.update(data=dict(state="down", came=dict(station=-1)))),
        "P28 doubt needs a restart": (endings, lambda: order.update(ran="unknown", satellite=-1)),
        "P32 grants run": (endings, expire_calmly),
        "P11 lane order": (endings, lambda: order.update(lane_number=other["lane_number"])),
        "P3 no overlap": (j.check_overlaps, lambda: order.update(window=other["window"])),
        "P4 budgets": (j.check_overlaps, lambda: order.update(energy_j=record["satellites"][0]["energy_j"] + 1)),
        "P54 same deeds": (quota, lambda: record["deeds"][0].append(dict(deed, number=-1))),
        "P8 P141 arrives": (quota, lambda: deed.update(in_transit=True)),
        "P9 given once": (quota, lambda: record["deeds"][0].append(dict(deed, number=-1))),
        "P54 giver held it": (quota, lambda: deed.update(giver=-1)),
        "P7 within quota": (quota, lambda: order.update(nation=1)),
        "P7 P701 loan counted": (quota, lambda: order.update(reason="loan_unconfirmed")),
        "P9 quota sum": (quota, lambda: j.answered("quota")[0]["got"]["hours"][0]["nations"][0]["held"].update(seconds=3000)),
        "P29 behind_lane": (j.check_refusals, lambda: refusal("behind_lane")),
        "P29 no_pass": (j.check_refusals, lambda: refusal("no_pass")),
        "P29 revoked": (j.check_refusals, lambda: refusal("revoked")),
        "P6 P14 own quota": (j.check_refusals, lambda: refusal("no_time")),
        "P55 gift once and whole": (admin, lambda: j.answered("gift")[0]["got"].update(seconds=1)),
        "P107 deeds advance": (admin, lambda: [d.update(pending=True) for c in j.answered("deeds")[-9:] for d in c["got"]["items"]]),
        "P121 one change a revision": (admin, lambda: j.calls["set policy"].append(dict(j.answered("set policy")[0]))),
        "P1006 policy kept": (admin, lambda: j.answered("policy")[-1]["got"].update(revision=1)),
        "P57 revoked stays": (admin, lambda: j.answered("mandates")[0]["got"]["items"][0].update(revoked=True)),
        "P52 audit": (admin, lambda: record["audit"][0].clear()),
    }


def prove(record: Json) -> bool:
    """Plants a violation for each check, and reports whether all were noticed."""
    sound = pickle.dumps(Judge(record))
    before = Judge(record).run()
    missed = list(before.judged.keys() - plants(before).keys())
    for name in plants(before):
        judge = pickle.loads(sound)
        check, spoil = plants(judge)[name]
        spoil()
        check()
        if len(judge.broken[name]) <= len(before.broken[name]):
            missed.append(name)
    print(len(plants(before)), "planted; missed or without a plant:", missed)
    return not missed


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        sys.exit(not prove(json.load(file)))
