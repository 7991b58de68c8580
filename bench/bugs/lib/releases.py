"""An Accord that ledger 42's program founds, and whose nation 0 then moves to the program under test."""
import signal

from ops import need, program, release
from settable import Settable


class Upgradable(Settable):
    """Takes ledger 42's program from $BOREAL_42."""

    def __init__(self, **size: int) -> None:
        super().__init__(release(42), **size)

    def switch(self, nation: int = 0) -> None:
        """Installs the program under test beside a nation's replicas, and uses it for commands."""
        self.binary = program()
        self.install(self.binary, *self.names(nation))

    def upgrade(self, nation: int = 0) -> None:
        """Follows the runbook's steps for an upgrade."""
        self.switch(nation)
        self.cli(nation, "upgrade", "apply")
        need(lambda: self.ready(nation), 1, "the upgraded nation to be ready")

    def restart(self, nation: int = 0, how: signal.Signals = signal.SIGKILL) -> None:
        """Stops all of a nation's replicas, and starts the program that is installed."""
        self.stop(*self.names(nation), how=how)
        self.start(*self.names(nation))

    def revive(self, nation: int = 0) -> int:
        """Starts the replicas that have died, as systemd would. Returns how many those were."""
        dead = [name for name in self.names(nation) if not self.alive(name)]
        self.start(*dead)
        return len(dead)

    def panics(self) -> set[str]:
        """Returns the first line of each panic in any process's log."""
        found: set[str] = set()
        for name in self.args:
            with open(self.path("logs", name + ".log"), errors="replace") as log:
                found.update(f"{name}: {line.strip()[:160]}" for line in log if line.startswith("panic:"))
        return found
