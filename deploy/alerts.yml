# Prometheus alert rules for a job named shoal. docs/operate/operations.md explains the metrics.
groups:
  - name: shoal
    rules:
      - alert: ShoalNodeDown
        expr: up{job="shoal"} == 0
        for: 1m
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: ShoalRangeUnavailable
        expr: shoal_ranges_unavailable > 0 or rate(shoal_statement_errors_total{sqlstate="58000"}[1m]) > 0
        for: 30s
        annotations: {summary: "A range has no majority; see shoal status"}
      - alert: ShoalRangeLacksVoters
        expr: shoal_ranges_lacking_voters > 0
        for: 10m
        annotations: {summary: "A range would not survive the loss of another machine"}
      - alert: ShoalHistoryUnavailable
        expr: max(shoal_segments_unavailable) > 0
        for: 1m
        annotations: {summary: "No node that answers has some history; see shoal status"}
      - alert: ShoalHistoryLacksCopies
        expr: max(shoal_segments_lacking_copies) > 0 and sum(rate(shoal_segment_copied_bytes_total[10m])) == 0
        for: 20m
        annotations: {summary: "Some history lacks copies, and none is being made; start or add a node, or make room"}
      - alert: ShoalArchiveFailing
        expr: shoal_archive_failing > 0
        for: 5m
        annotations: {summary: "{{ $labels.instance }} cannot use the bucket of old history; see shoal status"}
      - alert: ShoalArchiveUnclaimed
        expr: max(shoal_archive_unclaimed_bytes) > 0
        for: 1h
        annotations: {summary: "Deleted history stays in the bucket, as another copy of the cluster may need it; see shoal status"}
      - alert: ShoalSealingBehind
        expr: shoal_ranges_behind_sealing > 0
        for: 15m
        annotations: {summary: "Readings wait in the memory of {{ $labels.instance }} to be sealed, so backlogs are refused; its log says why"}
      - alert: ShoalVotersDiffer
        expr: increase(shoal_seal_mismatches_total[1h]) > 0
        annotations: {summary: "A range's voters have different readings; the log of {{ $labels.instance }} names them"}
      - alert: ShoalOverloaded
        expr: sum(rate(shoal_statement_errors_total{sqlstate="53000"}[5m])) > 1
        for: 5m
        annotations: {summary: "Statements are being refused for lack of capacity"}
      - alert: ShoalSlowQueries
        expr: histogram_quantile(0.99, sum by (le) (rate(shoal_query_duration_seconds_bucket[5m]))) > 0.1
        for: 5m
        annotations: {summary: "Query p99 is over 100 ms"}
      - alert: ShoalReadingsRejected
        expr: sum(rate(shoal_rejected_readings_total[5m])) > 0
        for: 15m
        annotations: {summary: "Readings keep going to rejected_readings, which has the reasons"}
      - alert: ShoalLinesRefused
        expr: sum(increase(shoal_refused_lines_total[15m])) > 0 or sum(increase(shoal_write_requests_total{status=~"413|415"}[15m])) > 0
        annotations: {summary: "Line protocol is being refused, and its sender may drop it; see shoal.refused_lines"}
      - alert: ShoalRollupHoldsUpFreeing
        expr: max(shoal_rollup_delay_seconds) > 0
        for: 1h
        annotations: {summary: "Expired readings stay on disk, because a roll-up is not frozen yet; the log of the meta range's leader says why"}
      - alert: ShoalViewNotRefreshed
        expr: max(shoal_view_lag_seconds) > 15
        for: 1m
        annotations: {summary: "A refreshed view is failing or far behind, so its alarms are not told; see shoal.refreshed_views"}
      - alert: ShoalDiskFilling
        expr: predict_linear(shoal_disk_free_bytes[6h], 3 * 86400) < 0 or shoal_disk_free_bytes < 2^30
        for: 30m
        annotations: {summary: "The disk of {{ $labels.instance }} is full, or will be within three days"}
      - alert: ShoalCertificateExpiring
        expr: shoal_certificate_expiry_seconds < 30 * 86400
        annotations: {summary: "Renew the certificate of {{ $labels.instance }} with shoal certify"}
      - alert: ShoalWallClockWrong
        expr: abs(shoal_wall_clock_offset_seconds) > 5
        for: 5m
        annotations: {summary: "The wall clock of {{ $labels.instance }} is wrong"}
