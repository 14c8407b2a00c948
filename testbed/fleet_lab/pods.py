"""Gateways that are started and stopped as deploy/kubernetes.yml says, with a network namespace for each node."""

import os
import re
import subprocess
import time
from pathlib import Path
from typing import Any

import yaml
from fleet import Fleet, Gateway
from rig import network
from rig.processes import Process, is_ready, wait_until

MANIFEST = Path(__file__).parents[2] / "deploy/kubernetes.yml"
DAEMON_SET: dict[str, Any] = list(yaml.safe_load_all(MANIFEST.read_text()))[1]["spec"]
POD: dict[str, Any] = DAEMON_SET["template"]["spec"]


class Pod(Gateway):
    def spawn(self, workers: int, more_flags: str = "") -> Process:
        cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-workers:]))
        node = [*network.inside(f"gateway{self.number}"), "taskset", "-c", cpus]
        node += ["env", f"PATH={self.fleet.directory}:{os.environ['PATH']}"]
        values = {
            "SHARED_ADDRESS": network.FLEET_IP,
            "NODE_ADDRESS": network.own_ip(self.number),
            "ZONE": f"zone-{self.number % 3}",
            "STATE": str(self.file("state")),
        }

        def command(container: dict[str, Any]) -> list[str]:
            """As the kubelet expands it. The lab has no DNS, so the seeds' name gives way to their addresses."""
            assert {*values, "SEEDS"} == {variable["name"] for variable in container["env"]}
            seeds = [f"{network.own_ip(number)}:{network.PORT}" for number in self.fleet.numbers]
            words: list[str] = []
            for word in container["command"]:
                words += [word.replace("$(SEEDS)", seed) for seed in seeds] if "$(SEEDS)" in word else [word]
            return [*node, *(re.sub(r"\$\((\w+)\)", lambda name: values[name[1]], word) for word in words)]

        subprocess.run(command(POD["initContainers"][0]), check=True)
        return self.fleet.spawn(None, command(POD["containers"][0]), self.file("log"))

    def start(self) -> None:
        super().start()
        wait_until(f"pod {self.number} is ready", lambda: is_ready(self.number))

    def delete(self) -> tuple[int, float]:
        """Returns its exit status, and the seconds that it took."""
        began = time.monotonic()
        self.process.terminate()
        wait_until("it has exited", lambda: self.process.poll() is not None, POD["terminationGracePeriodSeconds"])
        return self.process.returncode, time.monotonic() - began


def apply(fleet: Fleet) -> list[Pod]:
    network.balance_over(fleet.numbers)
    pods = [Pod(fleet, number, "") for number in fleet.numbers]
    for pod in pods:
        pod.process = pod.spawn(fleet.options.workers)
        fleet.gateways.append(pod)
    fleet.found(fleet.numbers)
    wait_until("all are in", lambda: all(pod.count("cluster_members") == len(pods) for pod in pods))
    return pods
