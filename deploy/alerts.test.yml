# Run with: promtool test rules deploy/alerts.test.yml
# Each series has one sample per minute. It is healthy for 20 minutes, and then faulty.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: up{job="saltmarsh",instance="a"}
        values: 1x20 0x20
    alert_rule_test:
      - {alertname: SaltmarshNodeDown, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshNodeDown
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, job: saltmarsh, severity: warning}
            exp_annotations: {summary: A node does not answer scrapes}

  - interval: 1m
    input_series:
      # The node runs and refuses scrapes throughout. The wallet has a leader only after 20 minutes.
      - series: up{job="saltmarsh",instance="a"}
        values: 0x40
      - series: up{job="saltmarsh-health",instance="a"}
        values: 1x40
      - series: saltmarsh_wallet_is_leader{job="saltmarsh",instance="b"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshNodeDown, eval_time: 20m, exp_alerts: []}
      - {alertname: SaltmarshMetricsRefused, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshMetricsRefused
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, job: saltmarsh, severity: warning}
            exp_annotations: {summary: A running node refuses the token of Prometheus}

  - interval: 1m
    input_series:
      # 21 days and 30 minutes after the first sample.
      - series: saltmarsh_certificate_expiry_timestamp_seconds{instance="a",certificate="https"}
        values: 1816200x40
    alert_rule_test:
      - {alertname: SaltmarshCertificateExpiring, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshCertificateExpiring
        eval_time: 34m
        exp_alerts:
          - exp_labels: {certificate: https, severity: warning}
            exp_annotations: {summary: A certificate expires within 21 days}

  - interval: 1m
    input_series:
      - series: saltmarsh_certificate_current{instance="a",certificate="https"}
        values: 1x20 0x20
    alert_rule_test:
      - {alertname: SaltmarshCertificateUnusable, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshCertificateUnusable
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, certificate: https, severity: warning}
            exp_annotations: {summary: A node cannot load its changed certificate files}

  - interval: 1m
    input_series:
      - series: saltmarsh_gateway_ready{instance="a"}
        values: 1x20 0x20
    alert_rule_test:
      - {alertname: SaltmarshGatewayNotReady, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshGatewayNotReady
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: A gateway cannot bid}

  - interval: 1m
    input_series:
      - series: saltmarsh_bidder_ready{instance="a"}
        values: 1x20 0x20
    alert_rule_test:
      - {alertname: SaltmarshBidderNotReady, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshBidderNotReady
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: A bidder takes no requests}

  - interval: 1m
    input_series:
      - series: saltmarsh_gateway_request_duration_seconds_bucket{instance="a",le="0.01"}
        values: 0+9995x20 209850+9950x20
      - series: saltmarsh_gateway_request_duration_seconds_count{instance="a"}
        values: 0+10000x41
    alert_rule_test:
      - {alertname: SaltmarshSlowAnswers, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshSlowAnswers
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: Over 0.1% of answers take more than 10 ms}

  - interval: 1m
    input_series:
      - series: saltmarsh_gateway_no_bids_total{instance="a",reason="timeout"}
        values: 0+50x20 1500+500x20
      - series: saltmarsh_gateway_no_bids_total{instance="a",reason="no-match"}
        values: 0+5000x41
      - series: saltmarsh_gateway_request_duration_seconds_count{instance="a"}
        values: 0+10000x41
    alert_rule_test:
      - {alertname: SaltmarshRequestsNotServed, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshRequestsNotServed
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "Over 1% of requests get a timeout, overload or unavailable no-bid"}

  - interval: 1m
    input_series:
      - series: saltmarsh_gateway_bids_total{funding_source="on_demand"}
        values: 0+10x20 400+200x20
      - series: saltmarsh_gateway_bids_total{funding_source="bidder"}
        values: 0+1000x41
    alert_rule_test:
      - {alertname: SaltmarshFrequentOnDemandGrants, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshFrequentOnDemandGrants
        eval_time: 34m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Over 5% of bids wait for the wallet}

  - interval: 1m
    input_series:
      - series: saltmarsh_wallet_is_leader{instance="a"}
        values: 1x20 0x20
      - series: saltmarsh_wallet_is_leader{instance="b"}
        values: 0x41
    alert_rule_test:
      - {alertname: SaltmarshNoWalletLeader, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshNoWalletLeader
        eval_time: 34m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No wallet replica leads}

  - interval: 1m
    input_series:
      - series: saltmarsh_wallet_has_leader{instance="a"}
        values: 1x20 0x20
    alert_rule_test:
      - {alertname: SaltmarshReplicaWithoutLeader, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshReplicaWithoutLeader
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: A wallet replica follows no leader}

  - interval: 1m
    input_series:
      - series: saltmarsh_wallet_elections_won_total{instance="a"}
        values: 0x10 3x9 4+2x20
    alert_rule_test:
      - {alertname: SaltmarshFrequentElections, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshFrequentElections
        eval_time: 34m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The wallet leader changes often}

  - interval: 1m
    input_series:
      - series: saltmarsh_wallet_loop_cpu_seconds_total{instance="a"}
        values: 0+20x20 455+55x20
    alert_rule_test:
      - {alertname: SaltmarshWalletSaturated, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshWalletSaturated
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: The ledger thread is over 70% busy}

  - interval: 1m
    input_series:
      - series: saltmarsh_wallet_report_lag_seconds{instance="a"}
        values: 0.4x20 9x20
      - series: saltmarsh_wallet_is_leader{instance="a"}
        values: 1x20 1x20
      - series: saltmarsh_wallet_report_lag_seconds{instance="b"}
        values: 9x41
      - series: saltmarsh_wallet_is_leader{instance="b"}
        values: 0x41
    alert_rule_test:
      - {alertname: SaltmarshStaleSpendReports, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshStaleSpendReports
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: Spend reports are more than 2 s old}

  - interval: 1m
    input_series:
      - series: saltmarsh_wallet_in_doubt_micros{instance="a"}
        values: 0x20 2500x20
      - series: saltmarsh_wallet_is_leader{instance="a"}
        values: 1x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshMoneyInDoubt, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshMoneyInDoubt
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: Money can be neither spent nor returned}

  - interval: 1m
    input_series:
      - series: saltmarsh_events_total{instance="a",event="wallet_regressed"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshWalletLostCommits, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshWalletLostCommits
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, event: wallet_regressed, severity: critical}
            exp_annotations: {summary: The wallet lacks commits that a gateway has seen}

  - interval: 1m
    input_series:
      - series: saltmarsh_events_total{instance="a",event="duplicate_name"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshDuplicateGatewayName, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshDuplicateGatewayName
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, event: duplicate_name, severity: warning}
            exp_annotations: {summary: Two gateways or replicas have the same name}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_last_damage_timestamp_seconds{instance="a"}
        values: 0x20 1260x20
    alert_rule_test:
      - {alertname: SaltmarshReceiptSegmentDamaged, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshReceiptSegmentDamaged
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: A receipt segment was found damaged}

  - interval: 1m
    input_series:
      - series: saltmarsh_wallet_clock_offset_seconds{instance="a"}
        values: 0.5x20 -5x20
    alert_rule_test:
      - {alertname: SaltmarshClockOffset, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshClockOffset
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: The clock of a wallet replica differs from ledger time}

  - interval: 1m
    input_series:
      - series: saltmarsh_wallet_damaged_history_files{instance="a"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshHistoryFileDamaged, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshHistoryFileDamaged
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: A file of the audit log or daily spend is damaged}

  - interval: 1m
    input_series:
      - series: saltmarsh_wallet_rollup_failure_seconds{instance="a"}
        values: 0x20 60+60x20
    alert_rule_test:
      - {alertname: SaltmarshDailySpendStalled, eval_time: 25m, exp_alerts: []}
      - alertname: SaltmarshDailySpendStalled
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: The daily spend has not advanced for 10 minutes}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_log_failed{instance="a"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshReceiptLogFailed, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshReceiptLogFailed
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: A gateway cannot write receipts}

  - interval: 1m
    input_series:
      - series: saltmarsh_events_total{instance="a",event="log_refused"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshReceiptLogRefused, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshReceiptLogRefused
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, event: log_refused, severity: warning}
            exp_annotations: {summary: The wallet does not trust the log of a restarted gateway}

  - interval: 1m
    input_series:
      - series: saltmarsh_events_total{instance="a",event="log_lost_writes"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshReceiptLogLostWrites, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshReceiptLogLostWrites
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, event: log_lost_writes, severity: critical}
            exp_annotations: {summary: A disk lost synced receipts}

  - interval: 1m
    input_series:
      - series: saltmarsh_events_total{instance="a",event="invalid_report"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshInvalidReport, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshInvalidReport
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, event: invalid_report, severity: critical}
            exp_annotations: {summary: The wallet refused a report that no correct node sends}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_sync_seconds_bucket{instance="a",le="0.005"}
        values: 0+1000x20 20900+900x20
      - series: saltmarsh_receipt_sync_seconds_bucket{instance="a",le="0.01"}
        values: 0+1000x41
      - series: saltmarsh_receipt_sync_seconds_bucket{instance="a",le="+Inf"}
        values: 0+1000x41
    alert_rule_test:
      - {alertname: SaltmarshSlowReceiptSync, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshSlowReceiptSync
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: The p99 of fdatasync is over 5 ms}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_backup_lag_records{instance="a"}
        values: 800x20 50000x20
      - series: saltmarsh_gateway_bids_total{instance="a"}
        values: 0+600000x41
    alert_rule_test:
      - {alertname: SaltmarshReceiptBackupLag, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshReceiptBackupLag
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: The backup lacks over 2 s of receipts}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_under_replicated_records{instance="a"}
        values: 0x20 7x20
    alert_rule_test:
      - {alertname: SaltmarshReceiptsUnderReplicated, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshReceiptsUnderReplicated
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: Receipts have too few reachable copies}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_unreachable_records{instance="a"}
        values: 0x20 7x20
    alert_rule_test:
      - {alertname: SaltmarshReceiptsUnreachable, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshReceiptsUnreachable
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: Receipts have no reachable copy}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_archive_failed{instance="a"}
        values: 0x10 1 0x9 1x20
    alert_rule_test:
      - {alertname: SaltmarshArchiveFailing, eval_time: 15m, exp_alerts: []}
      - alertname: SaltmarshArchiveFailing
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: A node cannot archive its receipts}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_disk_free_bytes{instance="a"}
        values: 7320000000-1000000x130
      - series: saltmarsh_receipt_disk_free_bytes{instance="slow"}
        values: 73200000000-1000000x130
      - series: saltmarsh_receipt_disk_free_bytes{instance="pruned"}
        values: 7320000000+1000000x130
    alert_rule_test:
      - alertname: SaltmarshDiskFullWithinWeek
        eval_time: 120m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: A disk will be full in 5.0 days}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_disk_free_bytes{instance="a"}
        values: 100000000000-1000000x20 95000000000-5000000000x15
    alert_rule_test:
      - {alertname: SaltmarshDiskFullWithinDay, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshDiskFullWithinDay
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: A disk will be full within 24 hours}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_disk_free_bytes{instance="a"}
        values: 50000000000x20 9000000000x20
    alert_rule_test:
      - {alertname: SaltmarshDiskAlmostFull, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshDiskAlmostFull
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: A disk has under 10 GB free}

  - interval: 1m
    input_series:
      - series: saltmarsh_gateway_blocked_bidders{instance="a"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshBiddersBlocked, eval_time: 20m, exp_alerts: []}
      - {alertname: SaltmarshBiddersBlocked, eval_time: 21m, exp_alerts: []}
      - alertname: SaltmarshBiddersBlocked
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: Bidders get no requests because their bids would have too few copies}

  - interval: 1m
    input_series:
      - series: saltmarsh_gateway_bidders_lacking_pricer{instance="a"}
        values: 0x20 1x20
      - series: saltmarsh_bidder_pricer_auctions_total{instance="b",result="priced"}
        values: 0+1000x40
      - series: saltmarsh_bidder_pricer_auctions_total{instance="b",result="failed"}
        values: 0+1x20 20+100x19
    alert_rule_test:
      - {alertname: SaltmarshBiddersLackPricer, eval_time: 21m, exp_alerts: []}
      - alertname: SaltmarshBiddersLackPricer
        eval_time: 25m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: Bidders get no requests because they lack the cluster's pricer}
      - {alertname: SaltmarshPricerFailing, eval_time: 20m, exp_alerts: []}
      - alertname: SaltmarshPricerFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: The pricer fails or is late in over 1% of this bidder's auctions}

  - interval: 1m
    input_series:
      - series: saltmarsh_gateway_utilization{instance="a"}
        values: 0.5x20 0.9x20
      - series: saltmarsh_gateway_utilization{instance="b"}
        values: 0.5x20 1 0.5x19
    alert_rule_test:
      - {alertname: SaltmarshGatewayBusy, eval_time: 23m, exp_alerts: []}
      - alertname: SaltmarshGatewayBusy
        eval_time: 32m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: The gateway's threads are over 80% busy}

  - interval: 1m
    input_series:
      - series: saltmarsh_gateway_bidders_lacking_witnesses{instance="a"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshBiddersLackWitnesses, eval_time: 20m, exp_alerts: []}
      - {alertname: SaltmarshBiddersLackWitnesses, eval_time: 21m, exp_alerts: []}
      - alertname: SaltmarshBiddersLackWitnesses
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: Bids wait for too few witnesses}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_backups_below_floor{instance="a"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshBackupsBelowFloor, eval_time: 20m, exp_alerts: []}
      - {alertname: SaltmarshBackupsBelowFloor, eval_time: 21m, exp_alerts: []}
      - alertname: SaltmarshBackupsBelowFloor
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: No backup on another host or in another zone takes receipts}

  - interval: 1m
    input_series:
      - series: saltmarsh_receipt_missing_backup_hosts{instance="a"}
        values: 0x20 1x20
    alert_rule_test:
      - {alertname: SaltmarshBackupHostsMissing, eval_time: 20m, exp_alerts: []}
      - {alertname: SaltmarshBackupHostsMissing, eval_time: 21m, exp_alerts: []}
      - alertname: SaltmarshBackupHostsMissing
        eval_time: 34m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: New receipts are on too few hosts or zones}
