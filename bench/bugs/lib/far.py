"""An Accord started by hand, in which nation 0's stations are behind relays that can delay, hold and lose what is in flight."""
import asyncio
import threading
import time

from keepers import Keepers


class Relay:
    """Carries connections from a port of 127.0.0.1 to the same port of 127.0.0.2."""

    def __init__(self, loop: asyncio.AbstractEventLoop, port: int) -> None:
        self.loop, self.port = loop, port
        self.round_trip_s = 0.0
        self.holds_requests = self.holds_answers = False
        self.ends: set[asyncio.StreamWriter] = set()
        asyncio.run_coroutine_threadsafe(asyncio.start_server(self.serve, "127.0.0.1", port), loop).result()

    async def serve(self, near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
        try:
            far_in, far_out = await asyncio.open_connection("127.0.0.2", self.port)
        except OSError:
            near_out.close()
            return
        self.ends |= {near_out, far_out}
        await asyncio.gather(self.carry(near_in, far_out, True), self.carry(far_in, near_out, False))
        self.ends -= {near_out, far_out}

    async def carry(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, requests: bool) -> None:
        flying: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def take() -> None:
            data = b"."
            while data:
                try:
                    data = await source.read(1 << 16)
                except OSError:
                    data = b""
                flying.put_nowait((time.monotonic() + self.round_trip_s / 2, data))

        taking = asyncio.create_task(take())
        while True:
            due, data = await flying.get()
            await asyncio.sleep(due - time.monotonic())
            while self.holds_requests if requests else self.holds_answers:
                await asyncio.sleep(0.02)
            if not data or sink.is_closing():
                break
            sink.write(data)
        sink.close()
        await taking

    def reset(self) -> None:
        """Ends every connection, and loses what is in flight."""
        async def abort() -> None:
            for end in list(self.ends):
                end.transport.abort()
        asyncio.run_coroutine_threadsafe(abort(), self.loop).result()


class Far(Keepers):
    """Has a relay for each of nation 0's stations in `relays`, by the station's name."""

    def __init__(self, binary: str, faulty: str = "none", **size: int) -> None:
        super().__init__(binary, faulty, **size)
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        self.relays: dict[str, Relay] = {}
        for station in self.api(0, "GET", "/v1/rosters")[1]["items"][0]["stations"]:
            name, port = f"station-{station['number']}", int(station["address"].split(":")[1])
            self.stop(name)
            self.args[name] += ["--listen", f"127.0.0.2:{port}"]
            self.relays[name] = Relay(loop, port)
            self.start(name)
