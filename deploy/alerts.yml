# Prometheus alert rules for gateways, alone or in a cluster. docs/operations.md has the remedies, by symptom.
groups:
  - name: moorline
    rules:
      - alert: MoorlineBug
        expr: increase(moorline_audit_repairs_total[10m]) + increase(moorline_panics_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} repaired or ended a connection because of a bug. Keep its log." }
      - alert: MoorlineLate
        expr: moorline_queue_delay_microseconds > 10000
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "Players on {{ $labels.instance }} wait over 10 ms for a worker." }
      - alert: MoorlineNearlyFull
        expr: moorline_load_permille > 850
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has no room for the phones of a lost gateway." }
      - alert: MoorlineRefusing
        expr: rate(moorline_handshakes_refused_total[2m]) > 0.1 * rate(moorline_handshakes_completed_total[2m])
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} refuses new connections." }
      - alert: MoorlineSocketOverflows
        expr: rate(moorline_datagrams_dropped_total{cause="socket"}[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The kernel of {{ $labels.instance }} drops packets of established phones." }
      - alert: MoorlineKeyringsDiffer
        expr: count(count by (fingerprint) (moorline_secret_info{stage="minting"})) > 1
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "Gateways mint with different secrets. Finish the roll." }
      - alert: MoorlineReloadRefused
        expr: increase(moorline_reloads_refused_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} kept its old settings. Its log has the cause." }
      - alert: MoorlineCertificateExpires
        expr: (moorline_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: { severity: critical }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires within a week." }
      - alert: MoorlineRestartHintsFail
        expr: increase(moorline_restart_hint_failures_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "After a crash of {{ $labels.instance }}, quiet phones would be slow to learn of it." }
      - alert: MoorlineNotAdmitted
        expr: moorline_cluster_members == 0 and moorline_cluster_has_leader
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} is in no cluster, so its phones have no rooms. Its log says why." }
      - alert: MoorlineNoLeader
        expr: moorline_cluster_has_leader == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} hears no leader, so no fault is repaired. Its log says which voters it waits for." }
      - alert: MoorlineRoomsWait
        expr: max(moorline_cluster_shards_stranded) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Some rooms wait for a silent copy. `moorline cluster status` names the gateways to start or remove." }
      - alert: MoorlineCopiesShort
        expr: max(moorline_cluster_shards_short) > 0 and max(moorline_cluster_members) >= 3
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Some rooms have under three copies, and are not being repaired. Look for overload, or a cut." }
      - alert: MoorlineVoterSilent
        expr: max(moorline_cluster_voters_heard) < max(moorline_cluster_voters)
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "A voter is silent, and no gateway has taken its vote. Start it, or add a gateway." }
      - alert: MoorlineGatewaySilent
        expr: max(moorline_cluster_silent_members) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "A gateway of the cluster is silent. Start it, or run `moorline cluster remove HOST:PORT NUMBER --cluster ID`." }
      - alert: MoorlineStateDirectoryFails
        expr: moorline_cluster_can_vote == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot write its state directory, and does not vote. Mend the disk, and restart it." }
      - alert: MoorlineDetours
        expr: moorline_cluster_detours > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reaches a sibling only through a third gateway. Mend the path between them." }
      - alert: MoorlineMovesFail
        expr: increase(moorline_cluster_moves_lost_total[10m]) + increase(moorline_cluster_moves_unsettled_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "Moves at {{ $labels.instance }} have cost connections. Look for pauses and loss between gateways." }
      - alert: MoorlineGroupsLost
        expr: increase(moorline_cluster_group_members_lost_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "Phones of {{ $labels.instance }} had to join their rooms again. Its log names the cause." }
