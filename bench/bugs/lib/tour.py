"""Runs the README's tour as it is written, with `up` on free ports and in a folder of its own.

Usage: tour.py PROGRAM
"""
import json
import os
import shutil
import signal
import subprocess
import tempfile

from ops import free_ports, need, program, say, spawn, verdict

README = os.path.join(os.path.dirname(os.path.realpath(__file__)), "..", "..", "..", "README.md")


def up(log: str, port: int) -> subprocess.Popen[bytes]:
    """Returns the launcher once the Accord is ready."""
    launcher = spawn(["./boreal", "up", "--port", str(port)], log)
    need(lambda: "Ctrl-C stops" in open(log).read(), 90, "the Accord to start")
    return launcher


def run(line: str) -> subprocess.CompletedProcess[str]:
    """Runs one line in a shell, and prints how it went."""
    done = subprocess.run(line, shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    say(f"$ {line}\n{done.stdout[:1200]}exit {done.returncode}")
    return done


def order_ids() -> set[str]:
    """Returns the ids of the nation's orders."""
    return {json.loads(line)["id"] for line in subprocess.check_output(["./boreal", "order", "list", "--json", "--limit", "0"]).splitlines()}


def main() -> None:
    """Expects only a line whose comment says `refused` to fail, and the next `up` to have every order."""
    with open(README) as readme:
        tour = readme.read().split("## A short tour")[1].split("\n## ")[0]
    lines = [line.strip() for line in tour.splitlines() if line.startswith(("    ./boreal", "    sleep"))]
    binary, port, folder = program(), free_ports(600), tempfile.mkdtemp(prefix="boreal-")
    os.chdir(folder)
    os.symlink(binary, "boreal")
    launcher = up("first.log", port)
    wrong = [line for line in lines if run(line).returncode != int("# refused" in line)]
    before = order_ids()
    launcher.send_signal(signal.SIGINT)
    launcher.wait()
    launcher = up("second.log", port)
    lost = before - order_ids()  # the tour's campaign may have ordered more
    wrong += [f"the restart, which lost {sorted(lost)}"] * bool(lost or not before)
    launcher.send_signal(signal.SIGINT)
    launcher.wait()
    shutil.rmtree(folder)
    verdict(int(bool(wrong)), f"of {len(lines)} lines, these went wrong: {wrong}")


if __name__ == "__main__":
    main()
