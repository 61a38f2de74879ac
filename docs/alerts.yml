# Example alert rules for Prometheus. They expect a job named `ledgerline` that scrapes /metrics
# on every node, spares included, with keys/metrics.token as its bearer token if the cluster is secure.
# The thresholds are starting points. docs/guide.md, operations.md, backup.md and recovery.md say what to do about each.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineGroupHasNoLeader
        # The catalog's leader lists the groups that should serve. Without it, those of the last day are expected.
        expr: >
          (max by (group) (ledgerline_replicas)
            or (max by (group) (max_over_time(ledgerline_leader[1d])) unless on () ledgerline_replicas))
          unless max by (group) (ledgerline_leader) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.group }} has no leader. `ledgerline status` says what it waits for."

      - alert: LedgerlineTransactionsInDoubt
        # Locks clear within 5 s once a majority of each group involved can communicate.
        expr: max by (group) (ledgerline_in_doubt) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.group }} holds keys with no known decision. See `ledgerline locks`."

      - alert: LedgerlineOldLocks
        # Unlike a count of transactions in doubt, one reading is enough to break the promise.
        expr: max by (group) (ledgerline_oldest_lock_ms) > 5000
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.group }} has held a key for {{ $value }} ms. See `ledgerline locks`."

      - alert: LedgerlineSheddingLoad
        expr: sum by (group) (rate(ledgerline_shed_total[1m])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.group }} turns requests away: too many are in flight."

      - alert: LedgerlineApiSheddingLoad
        # These requests never reach a decision group, so the alert above does not count them.
        expr: sum by (instance, reason) (rate(ledgerline_api_shed_total[1m])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} turns requests away: {{ $labels.reason }}. See docs/operations.md."

      - alert: LedgerlineAbortingForLackOfService
        # Losing a race for a seat is ordinary business, and is not counted.
        expr: >
          sum(rate(ledgerline_aborted_total{reason=~"busy|unavailable|disk_full"}[1m]))
          > 0.01 * sum(rate(ledgerline_transaction_seconds_count[1m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 1% of transactions end as busy, unavailable or disk_full.

      - alert: LedgerlineSlowTransactions
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(ledgerline_transaction_seconds_bucket[1m])))
          > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "p99 is {{ $value | humanizeDuration }}. The console shows in which phase."

      - alert: LedgerlineGroupHalted
        expr: max by (group) (ledgerline_halted) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.group }} has found commits lost, and waits for an operator. See `ledgerline status`."

      - alert: LedgerlineCommitsLost
        expr: max by (group) (ledgerline_losses) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.group }} went on from a loss, so transactions may be partial. See `ledgerline losses`."

      - alert: LedgerlineSlowDisk
        expr: >
          histogram_quantile(0.99,
            sum by (instance, le) (rate(ledgerline_log_sync_seconds_bucket[1m]))) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes {{ $value | humanizeDuration }} to sync its log."

      - alert: LedgerlineLongTurns
        # A node answers nobody during a turn. One should take a few milliseconds at most.
        expr: ledgerline_turn_recent_max_seconds > 0.1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: >
            {{ $labels.instance }} keeps stalling for {{ $value | humanizeDuration }}. If
            ledgerline_turn_cpu_recent_max_seconds is much lower, its machine or disk is to blame.

      - alert: LedgerlineNodeDown
        # A node whose core thread is stuck serves no metrics, so it counts as down too.
        expr: up{job="ledgerline"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down. `ledgerline status` shows whether its replicas have moved to spares."

      - alert: LedgerlineReplicaNotSound
        expr: ledgerline_sound == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with {{ $labels.group }}."

      - alert: LedgerlineReplicasShareAZone
        expr: >
          max by (group) (2 * ledgerline_replicas_in_one_zone >= ledgerline_replicas)
          and on () ledgerline_zones >= 3
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.group }} would stop with one zone. Give the other zones spares: see docs/growing.md."

      - alert: LedgerlineUpgradeUnfinished
        expr: max(ledgerline_build_version) > max(ledgerline_cluster_version)
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: Some nodes run a newer build than the cluster uses. Upgrade the rest, and run `ledgerline upgrade finish`.

      - alert: LedgerlineDiskFilling
        expr: ledgerline_disk_free_bytes / ledgerline_disk_bytes < 0.15
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: LedgerlineDiskFull
        expr: ledgerline_disk_short > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down to its reserve. {{ $labels.group }} refuses writes once most replicas are."

      - alert: LedgerlineOverMemoryBudget
        expr: >
          max by (instance) (ledgerline_resident_bytes)
          > sum by (instance) (ledgerline_memory_budget_bytes)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes {{ $value | humanize1024 }}B, which is over its --memory-mib."

      - alert: LedgerlineMergesBehind
        # Merges become urgent at 144 layers, and writes are held back at 288.
        expr: ledgerline_table_layers > 200
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} writes {{ $labels.group }} faster than it can merge."

      - alert: LedgerlineScrubOverdue
        # A pass takes up to a day, and the age is counted from the start of the last whole one.
        expr: ledgerline_scrub_age_seconds > 4 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not read all of {{ $labels.group }} for {{ $value | humanizeDuration }}."

      - alert: LedgerlineFilesSetAside
        expr: ledgerline_set_aside_bytes > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps damaged-* files of {{ $labels.group }}. See docs/operations.md."

      - alert: LedgerlineLeadersChanging
        expr: max by (group) (changes(ledgerline_term[10m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.group }} keeps electing leaders: look at its network and disks."

      - alert: LedgerlineLedAwayFromHome
        expr: max by (group) (ledgerline_leads_away) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.group }} is not led in its home zone, so commits wait longer. See docs/regions.md."

      - alert: LedgerlineCertificateDueForRenewal
        # Thirty days before its end, or in the last third of a shorter life.
        expr: >
          ledgerline_certificate_expiry_timestamp_seconds - time() < clamp_max(
            (ledgerline_certificate_expiry_timestamp_seconds - ledgerline_certificate_start_timestamp_seconds) / 3,
            30 * 86400)
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left. See docs/security.md."

      - alert: LedgerlineCertificateExpiring
        expr: >
          ledgerline_certificate_expiry_timestamp_seconds - time() < clamp_max(
            (ledgerline_certificate_expiry_timestamp_seconds - ledgerline_certificate_start_timestamp_seconds) / 10,
            3 * 86400)
        labels: {severity: page}
        annotations:
          summary: "New connections to {{ $labels.instance }} fail in {{ $value | humanizeDuration }}, when its {{ $labels.certificate }} certificate expires."

      - alert: LedgerlineTimersFailed
        expr: increase(ledgerline_timers_failed_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Timers have failed, so their carts keep their seats and money. The log of {{ $labels.instance }} names up to one a second, and `ledgerline timers STORE --state failed` lists them all."

      - alert: LedgerlineArchiveStalled
        expr: max(ledgerline_archive_age_seconds) >= 180
        labels: {severity: page}
        annotations:
          summary: "An archive has stood still for {{ $value | humanizeDuration }}. See docs/backup.md."

      - alert: LedgerlineLogLinesDropped
        expr: increase(ledgerline_stderr_dropped_lines_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Whatever collects the standard error of {{ $labels.instance }} has stalled."
