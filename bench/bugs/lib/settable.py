"""An Accord started by hand, whose machines' clocks can be made wrong, for trials of `boreal set-time`."""
import json
import os
import shutil
import signal
import time
from typing import Any

from ops import Hand, need, seconds, spawn, stamp


class Settable(Hand):
    """Nation 0's replicas read a clock file of their own. All other processes keep the true time."""

    def start(self, *names: str, more: Any = (), charter: str = "charter.yaml") -> None:
        """Starts some processes."""
        if not os.path.exists(self.path("clock-0.json")):
            self.skew(0)
        for name in names:
            clock = "clock-0.json" if name.startswith("nation-0") else "clock.json"
            args = [self.path("programs", name, "boreal"), *self.args[name], *more, "--charter", self.path(charter),
                    "--data", self.path("data", name), "--clock", self.path(clock)]
            self.processes[name] = spawn(list(map(str, args)), self.path("logs", name + ".log"))

    def true_time(self) -> int:
        """Returns the mission time by a clock that is right."""
        return int(seconds(self.start_time) + (time.time() - self.wall) * self.speed)

    def skew(self, ahead_s: int) -> None:
        """Puts the clocks of nation 0's replicas so far ahead of the true time."""
        with open(self.path("clock.json")) as true, open(self.path("clock.new"), "w") as new:
            json.dump(dict(json.load(true), skew_s=ahead_s), new)
        os.rename(self.path("clock.new"), self.path("clock-0.json"))

    def set_time(self, ahead_s: int) -> Any:
        """Skews the clocks, and has nation 0 go by them. Returns the finished command."""
        self.skew(ahead_s)
        for name in self.names(0):
            self.processes[name].send_signal(signal.SIGHUP)  # it reads its clock file again
        need(lambda: "CLOCK" in self.cli(0, "status", check=False).text, 15, "the status to say CLOCK")
        time.sleep(1.5)
        return self.cli(0, "set-time", stamp(self.true_time() + ahead_s), "the time server was wrong", check=False)

    def lose_disks(self, nation: int) -> None:
        """Kills a nation's replicas, and deletes their folders."""
        self.stop(*self.names(nation))
        for replica in range(self.replicas):
            shutil.rmtree(self.data(nation, replica))
