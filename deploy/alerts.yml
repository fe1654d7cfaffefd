# Prometheus alert rules for the scrape jobs of prometheus.yml. docs/runbook.md has an entry for each alert.
groups:
  - name: saltmarsh
    rules:
      - alert: SaltmarshNodeDown
        expr: up{job="saltmarsh"} == 0 unless on (instance) up{job="saltmarsh-health"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: A node does not answer scrapes}

      - alert: SaltmarshMetricsRefused
        expr: up{job="saltmarsh"} == 0 and on (instance) up{job="saltmarsh-health"} == 1 and on () saltmarsh_wallet_is_leader == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: A running node refuses the token of Prometheus}

      - alert: SaltmarshCertificateExpiring
        expr: min by (certificate) (saltmarsh_certificate_expiry_timestamp_seconds) - time() < 21 * 24 * 3600
        labels: {severity: warning}
        annotations: {summary: A certificate expires within 21 days}

      - alert: SaltmarshCertificateUnusable
        expr: saltmarsh_certificate_current == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: A node cannot load its changed certificate files}

      - alert: SaltmarshGatewayNotReady
        expr: saltmarsh_gateway_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: A gateway cannot bid}

      - alert: SaltmarshBidderNotReady
        expr: saltmarsh_bidder_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: A bidder takes no requests}

      - alert: SaltmarshBiddersBlocked
        expr: saltmarsh_gateway_blocked_bidders > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: Bidders get no requests because their bids would have too few copies}

      - alert: SaltmarshBiddersLackWitnesses
        expr: saltmarsh_gateway_bidders_lacking_witnesses > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Bids wait for too few witnesses}

      - alert: SaltmarshBiddersLackPricer
        expr: saltmarsh_gateway_bidders_lacking_pricer > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: Bidders get no requests because they lack the cluster's pricer}

      - alert: SaltmarshPricerFailing
        expr: |
          sum by (instance) (rate(saltmarsh_bidder_pricer_auctions_total{result=~"failed|late"}[5m]))
            > 0.01 * sum by (instance) (rate(saltmarsh_bidder_pricer_auctions_total[5m]))
        for: 2m
        labels: {severity: warning}
        annotations: {summary: The pricer fails or is late in over 1% of this bidder's auctions}

      - alert: SaltmarshGatewayBusy
        expr: avg_over_time(saltmarsh_gateway_utilization[5m]) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The gateway's threads are over 80% busy}

      - alert: SaltmarshSlowAnswers
        expr: |
          sum by (instance) (rate(saltmarsh_gateway_request_duration_seconds_bucket{le="0.01"}[5m]))
            / sum by (instance) (rate(saltmarsh_gateway_request_duration_seconds_count[5m])) < 0.999
        for: 5m
        labels: {severity: warning}
        annotations: {summary: Over 0.1% of answers take more than 10 ms}

      - alert: SaltmarshRequestsNotServed
        expr: |
          sum by (instance) (rate(saltmarsh_gateway_no_bids_total{reason=~"timeout|overload|unavailable"}[5m]))
            / sum by (instance) (rate(saltmarsh_gateway_request_duration_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of requests get a timeout, overload or unavailable no-bid"}

      - alert: SaltmarshFrequentOnDemandGrants
        expr: |
          sum(rate(saltmarsh_gateway_bids_total{funding_source="on_demand"}[5m]))
            / sum(rate(saltmarsh_gateway_bids_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Over 5% of bids wait for the wallet}

      - alert: SaltmarshNoWalletLeader
        expr: absent(saltmarsh_wallet_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: No wallet replica leads}

      - alert: SaltmarshReplicaWithoutLeader
        expr: saltmarsh_wallet_has_leader == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: A wallet replica follows no leader}

      - alert: SaltmarshFrequentElections
        expr: sum(increase(saltmarsh_wallet_elections_won_total[15m])) > 10
        labels: {severity: warning}
        annotations: {summary: The wallet leader changes often}

      - alert: SaltmarshWalletSaturated
        expr: rate(saltmarsh_wallet_loop_cpu_seconds_total[5m]) > 0.7
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The ledger thread is over 70% busy}

      - alert: SaltmarshStaleSpendReports
        expr: saltmarsh_wallet_report_lag_seconds > 2 and saltmarsh_wallet_is_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: Spend reports are more than 2 s old}

      - alert: SaltmarshClockOffset
        expr: abs(saltmarsh_wallet_clock_offset_seconds) > 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: The clock of a wallet replica differs from ledger time}

      - alert: SaltmarshMoneyInDoubt
        expr: saltmarsh_wallet_in_doubt_micros > 0 and saltmarsh_wallet_is_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: Money can be neither spent nor returned}

      - alert: SaltmarshWalletLostCommits
        expr: increase(saltmarsh_events_total{event="wallet_regressed"}[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: The wallet lacks commits that a gateway has seen}

      - alert: SaltmarshInvalidReport
        expr: increase(saltmarsh_events_total{event="invalid_report"}[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: The wallet refused a report that no correct node sends}

      - alert: SaltmarshDuplicateGatewayName
        expr: increase(saltmarsh_events_total{event="duplicate_name"}[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: Two gateways or replicas have the same name}

      - alert: SaltmarshReceiptLogFailed
        expr: saltmarsh_receipt_log_failed == 1
        labels: {severity: critical}
        annotations: {summary: A gateway cannot write receipts}

      - alert: SaltmarshReceiptLogRefused
        expr: increase(saltmarsh_events_total{event="log_refused"}[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: The wallet does not trust the log of a restarted gateway}

      - alert: SaltmarshReceiptLogLostWrites
        expr: increase(saltmarsh_events_total{event="log_lost_writes"}[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: A disk lost synced receipts}

      - alert: SaltmarshSlowReceiptSync
        expr: histogram_quantile(0.99, rate(saltmarsh_receipt_sync_seconds_bucket[5m])) > 0.005
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The p99 of fdatasync is over 5 ms}

      - alert: SaltmarshReceiptBackupLag
        expr: |
          saltmarsh_receipt_backup_lag_records
            > on (instance) 100 + 4 * sum by (instance) (rate(saltmarsh_gateway_bids_total[5m]))
        for: 2m
        labels: {severity: warning}
        annotations: {summary: The backup lacks over 2 s of receipts}

      - alert: SaltmarshBackupsBelowFloor
        expr: saltmarsh_receipt_backups_below_floor > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: No backup on another host or in another zone takes receipts}

      - alert: SaltmarshBackupHostsMissing
        expr: saltmarsh_receipt_missing_backup_hosts > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: New receipts are on too few hosts or zones}

      - alert: SaltmarshReceiptsUnderReplicated
        expr: saltmarsh_receipt_under_replicated_records > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Receipts have too few reachable copies}

      - alert: SaltmarshReceiptsUnreachable
        expr: saltmarsh_receipt_unreachable_records > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: Receipts have no reachable copy}

      - alert: SaltmarshDailySpendStalled
        expr: saltmarsh_wallet_rollup_failure_seconds > 600
        labels: {severity: warning}
        annotations: {summary: The daily spend has not advanced for 10 minutes}

      - alert: SaltmarshReceiptSegmentDamaged
        expr: time() - (saltmarsh_receipt_last_damage_timestamp_seconds > 0) < 24 * 3600
        labels: {severity: warning}
        annotations: {summary: A receipt segment was found damaged}

      - alert: SaltmarshHistoryFileDamaged
        expr: saltmarsh_wallet_damaged_history_files > 0
        labels: {severity: warning}
        annotations: {summary: A file of the audit log or daily spend is damaged}

      - alert: SaltmarshArchiveFailing
        expr: avg_over_time(saltmarsh_receipt_archive_failed[10m]) > 0.25
        labels: {severity: warning}
        annotations: {summary: A node cannot archive its receipts}

      - alert: SaltmarshDiskFullWithinWeek
        expr: saltmarsh_receipt_disk_free_bytes / (-deriv(saltmarsh_receipt_disk_free_bytes[1d]) > 0) / 86400 < 7
        for: 1h
        labels: {severity: warning}
        annotations: {summary: 'A disk will be full in {{ printf "%.1f" $value }} days'}

      - alert: SaltmarshDiskFullWithinDay
        expr: predict_linear(saltmarsh_receipt_disk_free_bytes[1h], 24 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: A disk will be full within 24 hours}

      - alert: SaltmarshDiskAlmostFull
        expr: saltmarsh_receipt_disk_free_bytes < 10e9
        for: 1m
        labels: {severity: critical}
        annotations: {summary: A disk has under 10 GB free}
