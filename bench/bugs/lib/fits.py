"""Makes a machine run in fits and starts: stops and continues one process and all that descend from it, over and over.

Usage: fits.py PID --stops 0.3,2 --runs 0.1,1 --seconds 60

It prints one line of JSON for each stop, with its start and end by the monotonic clock. It never stops itself.
"""
import argparse
import contextlib
import glob
import json
import os
import random
import signal
import sys
import time


def family(pid: int) -> list[int]:
    """A process and its descendants, without the caller."""
    found = [] if pid == os.getpid() else [pid]
    for name in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError), open(name) as file:
            for child in file.read().split():
                found += family(int(child))
    return list(dict.fromkeys(found))


def matching(pids: list[int], text: str) -> list[int]:
    """Those of the processes whose command line has some text."""
    found = []
    for pid in pids:
        with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as file:
            found += [pid] if text in file.read() else []
    return found


def send(pids: list[int], number: signal.Signals, spread: float = 0) -> None:
    """Signals the processes in a random order, over `spread` seconds."""
    for pid in random.sample(pids, len(pids)):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
        if spread:
            time.sleep(spread / len(pids))


def freeze(pids: list[int], seconds: float, spread: float = 0) -> None:
    """Stops the processes, and continues them after some seconds."""
    try:
        send(pids, signal.SIGSTOP, spread)
        time.sleep(seconds)
    finally:
        send(pids, signal.SIGCONT, spread)


def lengths(text: str) -> list[float]:
    """Parses a list of seconds."""
    return [float(part) for part in text.split(",")]


def main() -> None:
    """Stops and continues the family until the time is over."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", type=int)
    parser.add_argument("--stops", type=lengths, required=True, help="the lengths to draw a stop from")
    parser.add_argument("--runs", type=lengths, required=True, help="the lengths to draw a run from")
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--spread", type=float, default=0, help="how long it takes to signal all the processes")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    end = time.monotonic() + options.seconds
    while time.monotonic() < end:
        pids, began = family(options.pid), time.monotonic()
        freeze(pids, random.choice(options.stops), options.spread)
        print(json.dumps(dict(began=began, ended=time.monotonic(), processes=len(pids))), flush=True)
        time.sleep(random.choice(options.runs))


if __name__ == "__main__":
    main()
