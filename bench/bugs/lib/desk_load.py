"""Desks that use urgent orders, changes, batches, campaigns, bulk cancellations and a resumed watch, and a judge of what they were told."""
import collections
import http.client
import itertools
import json
import random
import threading
import time
from collections.abc import Iterator
from typing import Any

from ops import Hand, seconds, stamp

Order = dict[str, Any]
OPEN = ("accepted", "held", "sealed", "on_board", "queued")


class Desk:
    """One nation's desk. It records every answer, and sends some of its earlier writes again."""

    def __init__(self, accord: Hand, nation: int, seed: int, threads: int = 4) -> None:
        self.accord, self.nation, self.random, self.numbers = accord, nation, random.Random(seed), itertools.count()
        self.plain = True  # only what ledger 44 takes
        self.told: list[Order] = []
        self.batches: list[list[str]] = []
        self.sent: list[tuple[str, Any, str]] = []
        self.codes: collections.Counter[str] = collections.Counter()
        self.watched: dict[str, Order] = {}
        self.stopped, self.watching = False, True
        self.threads = [threading.Thread(target=self.work, daemon=True) for _ in range(threads)]
        for thread in self.threads:
            thread.start()

    def now(self) -> int:
        """Returns the true mission time."""
        return int(seconds(self.accord.start_time) + (time.time() - self.accord.wall) * self.accord.speed)

    def post(self, path: str, body: Any, write_id: str = "") -> None:
        """Sends a write to any replica, and records the orders in its answer."""
        link = http.client.HTTPConnection(self.random.choice(self.accord.endpoints[self.nation]), timeout=7)
        headers = {"Authorization": "Bearer " + self.accord.token(self.nation), "Content-Type": "application/json"}
        try:
            link.request("POST", path, json.dumps(body), headers | ({"Boreal-Write-Id": write_id} if write_id else {}))
            reply = link.getresponse()
            answer = json.loads(reply.read())
        except (OSError, http.client.HTTPException, ValueError):
            self.codes["no answer"] += 1
            return
        finally:
            link.close()
        self.codes[f"{path} {reply.status} {answer.get('code', '')} {answer.get('field', '')}".strip()] += 1
        orders = [r["order"] for r in answer.get("results", []) if "order" in r] + [answer] * ("serial" in answer)
        self.told += [o for o in orders if not o.get("dry_run")]

    def request(self, replacing: set[str]) -> Order:
        """Draws an order. It replaces none that is in the set, and adds to that."""
        draw, start = self.random, self.now() + self.random.randrange(0, 14400)
        order = {"id": f"o{next(self.numbers)}", "satellite": min(draw.randrange(4), draw.randrange(4)), "duration_s": draw.choice([4, 4, 8, 45]),
                 "not_before": stamp(start), "not_after": stamp(start + draw.choice([3600, 9000])), "acknowledge": draw.choice(["now", "in_turn"])}
        if not self.plain and draw.random() < 0.6:
            order["priority"] = "urgent"
        old = {o["id"] for o in draw.sample(self.told[-60:], min(2, len(self.told))) if o["state"] in OPEN} - replacing
        if not self.plain and old and draw.random() < 0.5:
            order["replaces"], order["inherit"] = sorted(old), False
            replacing |= old
        return order

    def work(self) -> None:
        """Sends writes until the desk is stopped."""
        while not self.stopped:
            time.sleep(0.06)
            kind, replacing = self.random.random(), set[str]()
            write: tuple[str, Any, str] = ("/v1/orders", self.request(set()), "")
            if kind < 0.3 and self.sent:
                self.post(*self.random.choice(self.sent[-self.random.choice([8, 100, 100000]):]))
                continue
            if not self.plain and kind < 0.6:
                orders = [self.request(replacing) for _ in range(self.random.randrange(2, 5))]
                write = ("/v1/dry-runs" if kind < 0.35 else "/v1/batches", {"orders": orders, "all_or_nothing": True}, "")
                self.batches.append([o["id"] for o in orders])
            elif not self.plain and kind < 0.66 and self.told:
                write = ("/v1/cancellations", {"ids": [self.random.choice(self.told[-200:])["id"] for _ in range(3)]}, f"w{next(self.numbers)}")
            elif not self.plain and kind < 0.665:
                place = {"type": "Point", "coordinates": [self.random.uniform(0, 40), self.random.uniform(72, 80)]}
                write = ("/v1/campaigns", {"id": f"c{next(self.numbers)}", "geometry": place, "priority": "urgent", "every_s": 7200,
                                           "not_after": stamp(self.now() + 14400)}, f"w{next(self.numbers)}")
            self.sent.append(write)
            self.post(*write)

    def watch(self) -> None:
        """Keeps the latest state of every order as the manual says: it resumes, and lists only when a stream is new."""
        last = ""
        while self.watching:
            link = http.client.HTTPConnection(self.random.choice(self.accord.endpoints[self.nation]), timeout=3)
            try:
                link.request("GET", "/v1/watch", None, {"Authorization": "Bearer " + self.accord.token(self.nation)} | ({"Last-Event-ID": last} if last else {}))
                reply = link.getresponse()
                self.codes[f"watch {reply.status} {'resumed' if last else 'new'}"] += 1
                if reply.status == 410:
                    last = ""
                elif reply.status == 200:
                    if not last:
                        self.watched = {o["id"]: o for o in self.accord.items(self.nation, "/v1/orders")}
                    for last, order in events(reply):
                        self.watched |= {order["id"]: order} if order else {}
            except (OSError, http.client.HTTPException, RuntimeError):
                pass
            link.close()
            time.sleep(self.random.random())

    def use_all(self) -> None:
        """Begins to use what came with ledger 45."""
        self.plain = False
        threading.Thread(target=self.watch, daemon=True).start()

    def stop(self) -> None:
        """Ends the writes. The watch goes on."""
        self.stopped = True
        for thread in self.threads:
            thread.join()


def events(reply: http.client.HTTPResponse) -> Iterator[tuple[str, Order]]:
    """Yields each whole event's id and order, which is empty for a heartbeat."""
    id, order = "", {}
    for line in reply:
        if line.startswith(b"id: "):
            id = line[4:].decode().strip()
        elif line.startswith(b"data: ") and line.endswith(b"\n"):
            order = json.loads(line[6:])
        elif line == b"\n":
            yield id, order
            id, order = "", {}


def judge_answers(desk: Desk, final: dict[str, Order]) -> Iterator[str]:
    """Yields each answer that was taken back, and each change or batch that is not whole."""
    for told in desk.told:
        end = final.get(told["id"], {})
        same = all(end.get(field) == told.get(field) for field in ("serial", "window", "replaces"))
        if not same or told["state"] not in OPEN and told.get("ran") in ("no", "yes") and not told.get("retryable") and told["state"] != end["state"]:
            yield f"taken back: {told} is now {end}"
    for ids in desk.batches:
        if len({(id in final, "window" in final.get(id, {})) for id in ids}) > 1:
            yield f"a part of a batch: {ids}"
    for o in final.values():
        for old in o.get("replaces", []):
            if ("window" in o) != (final.get(old, {}).get("replaced_by") == o["id"]):
                yield f"half a change: {o} and {final.get(old)}"
        if o.get("replaced_by") and "window" not in final.get(o["replaced_by"], {}):
            yield f"replaced by nothing: {o}"
        seen = desk.watched.get(o["id"], {})
        if not desk.plain and any(seen.get(field) != o.get(field) for field in ("state", "lane_number")):
            yield f"the watch missed {o['id']}: {seen.get('state')}, and not {o['state']}"


def judge_runs(orders: list[Order], board: list[dict[str, Any]]) -> Iterator[str]:
    """Yields each overlap, each run out of turn, and each ending that the satellites' logs deny."""
    runs = collections.Counter((line["nation"], line["command"]["order"]) for line in board if line.get("event") == "executed")
    for o in orders:
        count = runs.pop((o["nation"], o["serial"]), 0)
        if o["state"] in OPEN or count > 1 or count != {"yes": 1, "no": 0}.get(o.get("ran", ""), count):
            yield f"ran {count} times: {o}"
    yield from (f"ran, and is not listed: {key}" for key in runs)
    ran = sorted((o for o in orders if o["state"] == "executed"), key=lambda o: (o["satellite"], o["window"]["start"]))
    numbers: dict[tuple[int, int, int], int] = {}
    for before, o in zip([None, *ran], ran):
        if before and before["satellite"] == o["satellite"] and before["window"]["end"] > o["window"]["start"]:
            yield f"overlap: {before} and {o}"
        lane = (o["nation"], o["satellite"], o["mandate"])
        if o.get("lane_number", 0) <= numbers.get(lane, 0):
            yield f"out of turn, after number {numbers.get(lane)}: {o}"
        numbers[lane] = o.get("lane_number", 0)
