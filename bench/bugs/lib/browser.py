"""Drives the console in headless Chromium, over its debugging pipe. It needs no package."""
import json
import os
import subprocess
from typing import Any

from doors import Unsure, until

FLAGS = ["--headless", "--no-sandbox", "--no-first-run", "--disable-gpu", "--disable-background-networking", "--disable-component-update",
         "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--window-size=1400,900", "--remote-debugging-pipe"]


class Browser:
    """One tab. It says yes to every dialog, and keeps the questions and the page's uncaught errors."""

    def __init__(self, folder: str, *flags: str) -> None:
        """Starts Chromium, with its profile in the folder."""
        command = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", *FLAGS, *flags,
                   "--user-data-dir=" + os.path.join(folder, "chromium")]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.questions: list[str] = []
        self.errors: list[str] = []
        self.unread, self.calls = b"", 0
        self.tab: dict[str, str] = {}
        target = self.call("Target.createTarget", url="about:blank")
        self.tab = self.call("Target.attachToTarget", flatten=True, **target)
        self.call("Page.enable")
        self.call("Runtime.enable")

    def __enter__(self) -> "Browser":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()

    def send(self, method: str, **params: Any) -> int:
        """Sends a command, and returns its number."""
        assert self.process.stdin
        self.calls += 1
        self.process.stdin.write(json.dumps({"id": self.calls, "method": method, "params": params, **self.tab}).encode() + b"\0")
        return self.calls

    def receive(self) -> Any:
        """Returns the next answer or event."""
        assert self.process.stdout
        while b"\0" not in self.unread:
            more = self.process.stdout.read(1 << 16)
            if not more:
                raise Unsure("Chromium has ended")
            self.unread += more
        text, _, self.unread = self.unread.partition(b"\0")
        return json.loads(text)

    def call(self, method: str, **params: Any) -> Any:
        """Sends a command, and handles events until its result has come."""
        number = self.send(method, **params)
        while (message := self.receive()).get("id") != number:
            if message.get("method") == "Page.javascriptDialogOpening":
                self.questions.append(message["params"]["message"])
                self.send("Page.handleJavaScriptDialog", accept=True)
            elif message.get("method") == "Runtime.exceptionThrown":
                self.errors.append(message["params"]["exceptionDetails"]["exception"].get("description", ""))
        if "error" in message:
            raise Unsure(f"{method}: {message['error']}")
        return message["result"]

    def run(self, script: str) -> Any:
        """Returns the value of some JavaScript in the page."""
        answer = self.call("Runtime.evaluate", expression=script, returnByValue=True)
        if "exceptionDetails" in answer:
            raise Unsure(f"{script}: {answer['result'].get('description')}")
        return answer["result"].get("value")

    def text(self, selector: str = "body") -> str:
        """Returns what an element shows, on one line."""
        return " ".join(self.run(f"document.querySelector({json.dumps(selector)})?.innerText ?? ''").split())

    def sign_in(self, endpoint: str, token: str, page: str) -> None:
        """Opens a page of a replica's console."""
        self.call("Page.navigate", url=f"{endpoint}/console/#token={token}")
        until("the console", 30, lambda: "Sign out" in self.text())
        self.run(f"location.hash = {json.dumps(page)}")
