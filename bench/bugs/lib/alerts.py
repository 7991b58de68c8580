"""Runs deploy/alerts.yaml in Prometheus, which must be on the path."""
import json
import os
import urllib.request

from ops import Hand, spawn

RULES = os.path.join(os.path.dirname(os.path.realpath(__file__)), "..", "..", "..", "deploy", "alerts.yaml")


def start_prometheus(a: Hand) -> None:
    """Scrapes nation 0's replicas under one job."""
    with open(a.root + "/prometheus.yaml", "w") as file:
        json.dump({"global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "rule_files": [RULES],
                   "scrape_configs": [{"job_name": "boreal", "static_configs": [{"targets": a.endpoints[0]}]}]}, file)
    spawn(["prometheus", f"--config.file={a.root}/prometheus.yaml", f"--storage.tsdb.path={a.root}/prometheus",
           f"--web.listen-address=127.0.0.1:{a.port + 55}"], a.root + "/prometheus.log")


def active(a: Hand) -> set[str]:
    """Returns the alerts that are pending or firing."""
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{a.port + 55}/api/v1/alerts") as answer:
        return {alert["labels"]["alertname"] for alert in json.load(answer)["data"]["alerts"]}
