"""An Accord started by hand, for trials of the quorum of nation 0's stations."""
import os
import shutil
import signal
import time
from collections.abc import Sequence
from typing import Any

from disks import Faulty
from ops import need


def age_copy(folder: str, days_ago: Sequence[float]) -> None:
    """Stands in for a stopped station's long life, by repeating the pieces of its only file in full files that have those dates."""
    (first,) = os.listdir(folder)
    with open(f"{folder}/{first}", "rb") as f:
        pieces = f.read()
    for number, days in enumerate(days_ago, 1):
        path, written = f"{folder}/{number:010d}", time.time() - days * 86400
        with open(path, "wb") as f:
            f.write(pieces * ((64 << 20) // len(pieces)))
        os.utime(path, (written, written))


class Keepers(Faulty):
    """Has nation 0's stations in `own`, by their processes' names."""

    def __init__(self, binary: str, faulty: str = "none", **size: int) -> None:
        super().__init__(binary, faulty, **{"nations": 3, "stations": 9, "satellites": 2, "replicas": 3, "speed": 1, **size})
        self.own = [f"station-{s['station']}" for s in self.api(0, "GET", "/v1/stations")[1]["items"] if s["nation"] == 0]
        self.partners = [name for nation in range(1, self.nations) for name in self.names(nation)]
        time.sleep(4)  # until every station has the copy

    def copy_disks(self, label: str, *names: str) -> None:
        """Copies the disks of some processes, or of nation 0's replicas, as of one moment."""
        names = names or tuple(self.names(0))
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        for name in names:
            shutil.copytree(self.path("data", name), f"{self.root}/{label}/{name}")
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)

    def put_back(self, label: str) -> None:
        """Kills the processes of a snapshot, and starts them on it."""
        names = os.listdir(f"{self.root}/{label}")
        self.wipe(*names)
        for name in names:
            shutil.copytree(f"{self.root}/{label}/{name}", self.path("data", name))
        self.start(*names)

    def wipe(self, *names: str) -> None:
        """Kills some processes, and deletes their disks."""
        self.stop(*names)
        for name in names:
            shutil.rmtree(self.path("data", name), ignore_errors=True)

    def found_again(self) -> None:
        """Takes away all the disks of nation 0's replicas, and starts them on a newly founded one."""
        self.wipe(*self.names(0))
        self.run("node", "found", "--data", self.data(0, 0))
        self.start(*self.names(0))

    def free_centre(self) -> None:
        """Lets nation 0 remove a dead majority of its keepers. Earlier releases always could, and have no such route."""
        need(lambda: self.api(0, "PUT", "/v1/keepers/alone", {"goes_alone": "centre"})[0] in (200, 404), 20, "the choice of the centre")

    def remove(self, name: str) -> Any:
        """Asks to remove a station, and returns the finished command."""
        return self.cli(0, "roster", "remove-station", name.split("-")[1], check=False, keys=True)

    def order(self, id: str, **more: Any) -> dict[str, Any]:
        """Returns the order if nation 0 has saved it, and otherwise nothing."""
        code, answer = self.api(0, "POST", "/v1/orders", {"id": id, "satellite": 0, "duration_s": 4, **more})
        return answer if code in (200, 201, 202) else {}

    def grant(self, id: str, **more: Any) -> dict[str, Any]:
        """Returns the window of an order that must be granted."""
        return need(lambda: self.order(id, **more).get("window"), 15, "a grant")

    def await_reading(self) -> None:
        """Returns once nation 0 has halted and read its copy back."""
        def is_read() -> bool:
            status = self.status(0)
            return bool(status.get("halted") and status["life"].get("read_from") and not status["life"].get("reading_copy"))
        need(is_read, 30, "the copy to be read back")

    def judge_start(self, id: str, window: dict[str, Any], **more: Any) -> tuple[int, str]:
        """Returns a verdict on replicas that have just started on disks which lack a granted order."""
        time.sleep(8)
        code, again = self.api(0, "GET", "/v1/orders/" + id)[0], self.order("again", **more).get("window")
        told = f"the order with {window} gets {code}, and another is granted {again}"
        return 1 if code == 404 or again else 0 if code in (200, 503) else 2, told
