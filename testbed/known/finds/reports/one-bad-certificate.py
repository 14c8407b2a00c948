#!/usr/bin/env python3
"""One name stands for three gateways. One of them has missed a renewal, so its certificate expires. Then six players start.

The control's players have the three addresses as a list, and meet the same expired certificate.
"""

import datetime

from lab import *

LIFETIME = 6
set_up()
name_them("play.test", ["10.8.0.1", "10.8.0.2", "10.8.0.3"])

NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
open("ca.cnf", "w").write(
    "[ca]\ndefault_ca=it\n[it]\ndatabase=index\nserial=serial\nnew_certs_dir=.\ndefault_md=sha256\npolicy=any\n"
    "unique_subject=no\nx509_extensions=leaf\n[any]\ncommonName=supplied\n[leaf]\nsubjectAltName=DNS:play.test\n"
)
sh(
    f"touch index && echo 01 >serial && openssl req -x509 {NEW_KEY} -subj /CN=authority -keyout ca.key -out ca.pem 2>/dev/null"
)
sh(f"openssl req {NEW_KEY} -subj /CN=play.test -keyout leaf.key -out leaf.csr 2>/dev/null")
expires_at = now() + LIFETIME
for name, seconds in ("old", LIFETIME), ("new", 86400):
    last = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)).strftime("%y%m%d%H%M%SZ")
    sh(
        f"openssl ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in leaf.csr -enddate {last} -out {name}.pem 2>/dev/null"
    )

gateways, _ = new_cluster(3, lambda index: ["--key", "leaf.key", "--cert", "old.pem" if index == 1 else "new.pem"])
servers = gateways if CONTROL else ["play.test:4433"]
trust = ["--ca", "ca.pem", "--server-name", "play.test"]
time.sleep(max(0, expires_at + 2 - now()))
players = [Player(f"p{it}", 7, servers, trust=trust) for it in range(6)]
need(
    until(lambda: all(it.noted("in room") or not it.is_running() for it in players), 20),
    "the players are neither in nor out",
)
need(is_whole(gateways), "the cluster is not whole")
ended = [it for it in players if not it.is_running()]
if ended:
    print(*[line for _, line in ended[0].notes], sep="\n")
    end(
        1,
        f"{len(ended)} of 6 sessions ended for good at the one expired certificate, and two gateways with a good one are ready",
    )
end(0, "all 6 sessions entered, on gateways with a good certificate")
