"""Loads an Accord while its processes and links fail, and records every call, for record_check.py.

Usage: record_load.py BOREAL RECORD --faults replica,link,disk,station,satellite,mandate
"""
import argparse
import glob
import http.client
import itertools
import json
import random
import shutil
import threading
import time
from typing import Any, Callable

from loans import Accord, Unsure, stamp

Json = dict[str, Any]
ENDED = ("executed", "expired", "cancelled", "refused")
SATELLITES, BUSY = 12, 3


class Trial:
    """An Accord, and the record of all that was done to it."""

    def __init__(self, accord: Accord, options: argparse.Namespace) -> None:
        self.accord, self.options, self.nations = accord, options, range(options.nations)
        self.calls: list[Json] = []
        self.faults: list[Json] = []
        self.watches: list[Json] = []
        self.loading = self.reading = True
        self.start, self.wall = accord.now(), time.monotonic()

    def elapsed(self) -> float:
        """Wall seconds since the start."""
        return time.monotonic() - self.wall

    def now(self) -> int:
        """Mission time."""
        return int(self.start + self.elapsed() * self.options.speed)

    def call(self, kind: str, nation: int, method: str, path: str, body: Any = None) -> tuple[int, Json]:
        """Calls a random replica, and records the call."""
        replica, began = random.randrange(self.options.replicas), self.elapsed()
        status, got = self.accord.call(nation, method, path, body, replica=replica, timeout=1.5 if method == "GET" else 6)
        self.calls.append(dict(kind=kind, nation=nation, replica=replica, path=path, sent=body, status=status, got=got,
                               began=began, ended=self.elapsed()))
        return status, got

    def request(self, rnd: random.Random, name: str) -> Json:
        """Draws an order. Most are for a few busy satellites, and some start on the hour."""
        start = self.now() + rnd.randrange(600, 9000)
        order: Json = dict(id=name, acknowledge="in_turn", if_short=rnd.choice(["refuse", "refuse", "queue"]), note="private")
        if rnd.random() < 0.12:
            return dict(order, target=[rnd.randrange(-180, 180), rnd.randrange(40, 80)], not_after=stamp(start + 1800),
                        prefer=rnd.choice(["earliest", "best_angle"]))
        length = rnd.choice([1, 4, 4, 8, 20, 45, 90])
        order.update(satellite=rnd.randrange(BUSY if rnd.random() < 0.5 else SATELLITES), duration_s=length)
        if rnd.random() < 0.5:
            order.update(energy_j=length * rnd.choice([150, 400]), storage_mb=length * rnd.choice([60, 200]))
        if rnd.random() < 0.2:
            return dict(order, acknowledge="now", not_after=stamp(self.now() + 4500))
        if rnd.random() < 0.15:
            start = max(start // 3600, self.now() // 3600 + 1) * 3600 + rnd.randrange(-5, 3)
        return dict(order, not_before=stamp(start), not_after=stamp(start + length + rnd.choice([0, 30, 300, 1800])))

    def desk(self, nation: int, number: int) -> None:
        """Orders, reads back, repeats, retries and cancels."""
        rnd, sent = random.Random(f"{self.options.seed} {nation} {number}"), list[Json]()
        names = (f"d{number}-{i}" for i in itertools.count())
        while self.loading:
            time.sleep(rnd.expovariate(1 / self.options.pause))
            draw = rnd.random()
            if draw < 0.55 or not sent:
                order = self.request(rnd, next(names))
                sent.append(order)
                if self.call("order", nation, "POST", "/v1/orders", order)[1].get("retryable"):
                    sent += [dict(order, attempt=1), dict(order, attempt=2)]
            elif draw < 0.59:
                sent += [self.request(rnd, next(names)) for _ in range(5)]
                self.call("batch", nation, "POST", "/v1/batches", dict(orders=sent[-6:]))
                order = sent[-1]
            else:
                order = rnd.choice(sent[-25:])
                if draw < 0.78:
                    self.call("order", nation, "POST", "/v1/orders", order)
                elif draw < 0.96:
                    self.call("cancel", nation, "POST", f"/v1/orders/{order['id']}/cancel")
                else:
                    flaws: list[Json] = [dict(duration_s=3601), dict(duration_s=0), dict(colour=1), dict(note=None),
                                         dict(not_before=stamp(self.now() + 80 * 3600), not_after=stamp(self.now() + 90 * 3600))]
                    order = dict(order, id=next(names), **rnd.choice(flaws))
                    self.call("invalid", nation, "POST", "/v1/orders", order)
            self.call("read", nation, "GET", "/v1/orders/" + order["id"])

    def administrator(self, nation: int, number: int) -> None:
        """Sends each gift twice, and changes the policy by its revision."""
        rnd = random.Random(f"{self.options.seed} administrator {nation} {number}")
        for i in itertools.takewhile(lambda _: self.loading, itertools.count()):
            gift = dict(id=f"g{number}-{i}", receiver=rnd.choice([n for n in self.nations if n != nation]), seconds=5, energy_j=500,
                        storage_mb=200, satellite=rnd.randrange(SATELLITES), hour=stamp((self.now() // 3600 + rnd.choice([2, 20])) * 3600))
            for _ in range(2):
                self.call("gift", nation, "POST", "/v1/deeds", gift)
                status, policy = self.call("policy", nation, "GET", "/v1/policy")
                time.sleep(rnd.random() * 3)
                if status == 200:
                    self.call("set policy", nation, "PUT", "/v1/policy", dict(policy, retention_s=86400 * rnd.randint(2, 3000)))

    def reader(self, nation: int) -> None:
        """Lists one satellite's orders, claims, deeds and quota."""
        while self.reading:
            satellite, since = random.randrange(SATELLITES), stamp(self.now() - 3600)
            self.call("claims", nation, "GET", f"/v1/claims?satellite={satellite}&from={since}&limit=5000")
            self.call("list", nation, "GET", f"/v1/orders?satellite={satellite}&from={since}&limit=5000")
            self.call("deeds", nation, "GET", f"/v1/deeds?satellite={satellite}&giver={nation}&limit=5000")
            self.call("quota", nation, "GET", f"/v1/satellites/{satellite}/quota?hours=1&from={stamp((self.now() // 3600 + 2) * 3600)}")
            self.call("mandates", nation, "GET", "/v1/mandates")
            time.sleep(0.8)

    def watcher(self, nation: int) -> None:
        """Keeps a watch open, at one replica after another."""
        profile = self.accord.nations[nation]
        while self.reading:
            link = http.client.HTTPConnection(random.choice(profile["endpoints"]).split("//")[1], timeout=3)
            try:
                link.request("GET", "/v1/watch", headers={"Authorization": "Bearer " + profile["token"]})
                stream = link.getresponse()
                watch: Json = dict(nation=nation, began=self.elapsed(), events=[])
                self.watches.append(watch)
                for line in itertools.takewhile(lambda _: self.reading, stream):
                    if line.startswith(b"data:"):
                        watch["events"].append((self.elapsed(), json.loads(line[5:])))
            except (OSError, ValueError, http.client.HTTPException):
                pass
            link.close()
            time.sleep(0.3)

    def lab(self, words: str) -> None:
        """Runs `boreal lab`."""
        print(f"{self.elapsed():6.1f} {words}: {self.accord.cli('lab', *words.split()).strip()[:100]}", flush=True)

    def rule(self, rnd: random.Random, proposal: Json) -> None:
        """Proposes a motion, and has the other nations vote one by one."""
        motion = None
        for voter in [n for n in self.nations if n != proposal["nation"]]:
            for _ in range(30):
                if motion:
                    status, got = self.call("vote", voter, "POST", f"/v1/motions/{motion}/votes")
                else:
                    status, got = self.call("vote", voter, "POST", "/v1/motions", proposal)
                time.sleep(rnd.random())
                if status // 100 == 2:
                    motion = got["id"]
                    break

    def fault(self, rnd: random.Random, kind: str, record: Json) -> None:
        """Causes one fault, and mends it."""
        nation, other = rnd.sample(self.nations, 2)
        length = rnd.choice([0.3, 1, 2, 5, 9])
        if kind == "mandate":
            scope: Json = dict(nation=nation, reason="a trial")
            if rnd.choice([False, True]):
                scope["satellites"] = [0, 1, 5]
            record.update(scope)
            self.rule(rnd, dict(scope, kind="revoke"))
            time.sleep(length)
            self.rule(rnd, dict(scope, kind="grant", reinstates=True))
            return
        if kind == "link":
            record["how"] = rnd.choice([f"cut {nation}", f"cut {nation} --reset", f"cut {nation} {other}", f"cut {nation} {other} --link",
                                        f"cut {nation} {other} --one-way", f"slow {nation} --rtt 700ms"])
            self.lab(record["how"])
            time.sleep(length * 1.5)
            self.lab("heal")
            return
        minority = rnd.sample(range(self.options.replicas), self.options.replicas // 2)
        targets = [f"-n {nation} --replica {r}" for r in minority]
        if kind in ("station", "satellite"):
            record[kind] = rnd.randrange(SATELLITES)
            targets = [f"--{kind} {record[kind]}"]
        elif kind == "replica" and rnd.random() < 0.7:
            targets = [f"-n {nation} --replica {rnd.choice(['leader', 'leader', 'all'])}"]
        how = "kill" if kind == "disk" else rnd.choice(["kill", "pause"])
        record.update(how=how, targets=targets)
        for target in targets:
            self.lab(f"{how} {target}")
        time.sleep(length)
        for replica in minority if kind == "disk" else []:
            self.swap_disk(f"nation-{nation}-replica-{replica}")
        if kind in ("station", "satellite") and how == "kill" and rnd.random() < 0.7:
            self.swap_disk(f"{kind}-{record[kind]}")
        self.lab("restart" if how == "kill" else "resume")

    def swap_disk(self, name: str) -> None:
        """Gives a dead process an empty disk the first time, and after that the one that was last taken from it."""
        disk, older = f"{self.accord.dir}/data/{name}", glob.glob(f"{self.accord.root}/{name}.*")
        shutil.move(disk, f"{self.accord.root}/{name}.{self.now()}")
        if older:
            shutil.move(older[0], disk)

    def breaker(self, kinds: list[str], rests: list[int]) -> None:
        """Causes faults of some kinds, one at a time."""
        rnd = random.Random(f"{self.options.seed} {kinds}")
        while kinds:
            time.sleep(rnd.choice(rests))
            if not self.loading:
                return
            record: Json = dict(kind=rnd.choice(kinds), began=self.elapsed())
            self.fault(rnd, record["kind"], record)
            self.faults.append(dict(record, ended=self.elapsed()))

    def everywhere(self, path: str) -> list[list[Json]]:
        """Each nation's whole list."""
        return [self.accord.items(n, path) for n in self.nations]

    def play(self) -> Json:
        """Runs the load, waits for the orders to end, and returns the record."""
        kinds = self.options.faults.split(",")
        writers = [spawn(work, n, i) for work in (self.desk, self.administrator) for n in self.nations for i in range(2)]
        writers += [spawn(self.desk, n, 2) for n in self.nations]
        for group, rests in ((("replica", "disk", "station", "satellite"), [1, 2, 4, 12]), (("link",), [2, 6, 20]), (("mandate",), [15, 25])):
            writers.append(spawn(self.breaker, [k for k in kinds if k in group], rests))
        readers = [spawn(work, n) for work in (self.reader, self.watcher) for n in self.nations]
        time.sleep(self.options.seconds)
        self.loading = False
        for thread in writers:
            thread.join()
        limit = self.now() + 7 * 3600
        while self.now() < limit:
            time.sleep(8)
            if all(o["state"] in ENDED for orders in self.everywhere("/v1/orders?limit=5000") for o in orders):
                break
        time.sleep(10)
        self.reading = False
        for thread in readers:
            thread.join()
        return dict(options=vars(self.options), start=self.start, listed=self.elapsed(), calls=self.calls, faults=self.faults,
                    watches=self.watches, orders=self.everywhere("/v1/orders?history=true&limit=700"),
                    claims=self.everywhere(f"/v1/claims?from={stamp(self.start)}&limit=700"), deeds=self.everywhere("/v1/deeds?limit=700"),
                    audit=self.everywhere("/v1/audit?limit=700"), mandates=self.everywhere("/v1/mandates"),
                    status=[self.accord.get(n, "/v1/status") for n in self.nations], satellites=self.accord.items(0, "/v1/satellites"),
                    on_board=[json.loads(line) for name in glob.glob(self.accord.dir + "/logs/satellite-*.jsonl") for line in open(name)],
                    panics=self.accord.panics())


def spawn(work: Callable[..., None], *arguments: Any) -> threading.Thread:
    """Starts a thread."""
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def main() -> None:
    """Plays one trial, and saves its record."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("boreal")
    parser.add_argument("record")
    parser.add_argument("--faults", default="")
    parser.add_argument("--pause", type=float, default=0.3, help="a desk's mean rest, in seconds")
    for name, default in dict(nations=5, replicas=3, speed=120, seconds=120, seed=1).items():
        parser.add_argument("--" + name, type=int, default=default)
    options = parser.parse_args()
    accord = Accord(options.boreal, options.nations, options.replicas, max(12, 3 * options.nations), SATELLITES, options.speed,
                    extra=("--satellites-per-process", "1"))
    try:
        record = Trial(accord, options).play()
        with open(options.record, "w") as file:
            file.write(json.dumps(record))
    except Unsure as doubt:
        raise SystemExit(f"{doubt}\n{accord.cli('lab', 'status')}")
    finally:
        accord.stop()


if __name__ == "__main__":
    main()
