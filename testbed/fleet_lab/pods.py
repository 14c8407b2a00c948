"""Gateways that are started and stopped as deploy/kubernetes.yml says, with a network namespace for each node."""

import os
import subprocess
import time
from pathlib import Path
from typing import Any

import yaml
from fleet import Fleet, Gateway
from rig import network
from rig.processes import Process, wait_until

MANIFEST = Path(__file__).parents[2] / "deploy/kubernetes.yml"
DAEMON_SET: dict[str, Any] = list(yaml.safe_load_all(MANIFEST.read_text()))[1]["spec"]
POD: dict[str, Any] = DAEMON_SET["template"]["spec"]


class Pod(Gateway):
    def spawn(self, workers: int, more_flags: str = "") -> Process:
        cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-workers:]))
        node = [*network.inside(f"gateway{self.number}"), "taskset", "-c", cpus, "env"]
        node += [f"SHARED_ADDRESS={network.FLEET_IP}", f"NODE_ADDRESS={network.own_ip(self.number)}"]
        node += [f"STATE={self.file('state')}", f"PATH={self.fleet.directory}:{os.environ['PATH']}"]
        first = [word.replace("$(SHARED_ADDRESS)", network.FLEET_IP) for word in POD["initContainers"][0]["command"]]
        subprocess.run([*node, *first], check=True)
        return self.fleet.spawn(None, [*node, *POD["containers"][0]["command"]], self.file("log"))

    def delete(self) -> tuple[int, float]:
        """Returns its exit status, and the seconds that it took."""
        began = time.monotonic()
        self.process.terminate()
        wait_until("it has exited", lambda: self.process.poll() is not None, POD["terminationGracePeriodSeconds"])
        return self.process.returncode, time.monotonic() - began


def apply(fleet: Fleet) -> list[Pod]:
    lines = (f"{number} {network.own_ip(number)}:{network.PORT}\n" for number in fleet.numbers)
    (fleet.directory / "gateways.txt").write_text("".join(lines))
    network.balance_over(fleet.numbers)
    pods = [Pod(fleet, number, "") for number in fleet.numbers]
    for pod in pods:
        pod.start()
        fleet.gateways.append(pod)
    wait_until("all are in", lambda: all(pod.count("cluster_members") == len(pods) for pod in pods))
    return pods
