"""Runs the gateway container's command of deploy/kubernetes.yml, as its user, with a network namespace for each node."""

import os
import subprocess
import time

import yaml
from lab import NEW, ROOT, VIP4, finish, get, inside, sh, until

DAEMON_SET = next(it for it in yaml.safe_load_all(open(f"{ROOT}/deploy/kubernetes.yml")) if it["kind"] == "DaemonSet")[
    "spec"
]
CONTAINER = DAEMON_SET["template"]["spec"]["containers"][0]


def prepare():
    sh("chmod 755 .", f"cp {NEW} moorline", "chgrp 65534 keyring key.pem", "chmod 440 keyring key.pem")


def pod(n, address=None):
    sh(f"rm -rf state{n}", f"mkdir -m 2777 state{n}")
    environment = {
        **os.environ,
        "SHARED_ADDRESS": VIP4,
        "NODE_ADDRESS": address or f"10.2.{n}.2",
        "STATE": os.path.abspath(f"state{n}"),
        "PATH": f"{os.getcwd()}:{os.environ['PATH']}",
    }
    user = "setpriv --reuid 65534 --regid 65534 --clear-groups"
    return subprocess.Popen(
        [*inside(f"g{n}", user).split(), *CONTAINER["command"]],
        env=environment,
        stdout=open(f"g{n}.log", "a"),
        stderr=subprocess.STDOUT,
    )


def roll_out(pods, start_takes=3):
    """`kubectl rollout restart`. A new pod takes some seconds to be scheduled, and to run its init container."""
    for n in list(pods):
        finish(pods[n])
        time.sleep(start_takes)
        pods[n] = pod(n)
        assert until(lambda: get(n, "/readyz")[0] == 200), open(f"g{n}.log").read()
        time.sleep(DAEMON_SET["minReadySeconds"])
