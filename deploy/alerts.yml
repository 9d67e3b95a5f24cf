# Example Prometheus alerts. They assume that every node is scraped under a job name that starts with "fedkin".
# With several clusters, give each its own job or its own target label "cluster".
# docs/recovery.md says what to do about failed nodes and full disks.
groups:
  - name: fedkin
    rules:
      # The second term covers clusters with equal labels, and the third a cluster whose nodes are all down.
      - alert: FedkinNoQuorum
        # A cluster whose targets have all vanished fires for a day. Silence it when you remove one.
        expr: |
          max by (job, cluster) (fedkin_has_quorum) == 0
            or min by (job, cluster) (
              max by (job, cluster, cluster_id) (fedkin_has_quorum * on (job, cluster, instance) group_right fedkin_node_info)
            ) == 0
            or max by (job, cluster) (up{job=~"fedkin.*"}) == 0
            or (absent(fedkin_has_quorum) unless on () up{job=~"fedkin.*"})
            or (max by (job, cluster) (present_over_time(fedkin_has_quorum[1d])) unless max by (job, cluster) (fedkin_has_quorum))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No node has a quorum, so all uploads are refused.

      - alert: FedkinCannotAbsorbFailure
        expr: max by (job, cluster) (fedkin_tolerable_failures) == 0 and max by (job, cluster) (fedkin_nodes) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The next node failure can stop uploads.

      - alert: FedkinDiskFull
        expr: fedkin_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} stores no new fragments."

      # A client that has just started reads its status before its upload, so its sync can fail there.
      - alert: FedkinUploadsFailing
        expr: |
          sum by (job, cluster) (rate(fedkin_request_errors_total{operation=~"put_upload|get_client_status", code=~"upload_refused|unavailable|outcome_unknown"}[10m]))
            > 0.1 * sum by (job, cluster) (rate(fedkin_upload_duration_seconds_count[10m]) + rate(fedkin_sync_duration_seconds_count[10m]))
        for: 15m
        labels: {severity: page}
        annotations:
          summary: More than one upload attempt fails for every ten that succeed.

      - alert: FedkinModelsPending
        expr: sum by (job, cluster) (rate(fedkin_request_errors_total{code="model_pending"}[10m])) > sum by (job, cluster) (rate(fedkin_sync_duration_seconds_count[10m]))
        for: 15m
        labels: {severity: page}
        annotations:
          summary: Uploads are saved, but most syncs end without their model.

      - alert: FedkinCertificateExpiresThisWeek
        expr: fedkin_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 7 days."

      - alert: FedkinCertificateExpiring
        expr: fedkin_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 60 days."

      - alert: FedkinNodeDown
        # A pod without an address has no target, so only its peers can report it.
        expr: |
          up{job=~"fedkin.*"} == 0 or fedkin_node_ready == 0
            or on (job, cluster) max by (job, cluster) (fedkin_ready_nodes) < max by (job, cluster) (fedkin_nodes)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ or $labels.instance `A node` }} is down or not ready."

      - alert: FedkinCannotLoseZone
        expr: max by (job, cluster) (fedkin_can_lose_any_zone) == 0 and max by (job, cluster) (fedkin_zones) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The loss of a zone would stop uploads or leave a slice without a holder. See 'fedkin cluster status'.

      - alert: FedkinZonesFarApart
        expr: max by (job, cluster) (fedkin_zone_round_trip_seconds) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A round trip between two zones takes over 100 ms, so a healthy node can count as failed.

      - alert: FedkinRepairStuck
        expr: min_over_time(fedkin_repair_backlog[30m]) > 0 and deriv(fedkin_repair_backlog[30m]) >= 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The repair backlog of {{ $labels.instance }} is not shrinking."

      - alert: FedkinDiskLow
        expr: fedkin_disk_free_bytes / fedkin_disk_total_bytes < 0.15
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% free disk space."

      - alert: FedkinSlowSyncs
        expr: histogram_quantile(0.99, sum by (job, cluster, le) (rate(fedkin_sync_duration_seconds_bucket[10m]))) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The 99th percentile of the sync latency is above 1 s.

      - alert: FedkinOverloaded
        expr: sum by (job, cluster) (rate(fedkin_request_errors_total{code="overloaded"}[5m])) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Nodes have been refusing requests for longer than a burst lasts.

      - alert: FedkinModelsIsolated
        expr: min by (job, cluster, federation) (fedkin_model_signal{signal="self_weight", quantile="0.5"}) > 0.95
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "Most models of {{ $labels.federation }} take almost nothing from their neighbors."

      - alert: FedkinRejectedTokens
        expr: sum by (job, cluster) (rate(fedkin_request_errors_total{code="authentication_failed"}[15m])) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Requests keep arriving with wrong or revoked tokens.

      - alert: FedkinLostUploads
        expr: max by (job, cluster) (fedkin_lost_uploads) > 0
        labels: {severity: page}
        annotations:
          summary: Acknowledged uploads are unrecoverable. "fedkin audit uploads" lists them.

      - alert: FedkinFederationSuspended
        expr: max by (job, cluster) (fedkin_suspended_federations) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: A restored federation refuses all clients. "fedkin cluster status" names it.

      - alert: FedkinArchiveFailing
        expr: |
          max by (job, cluster) (fedkin_archive_failing) > 0
            or max by (job, cluster) (fedkin_archive_pending_federations) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Revocations are not being archived, and a start of all nodes would wait.

      - alert: FedkinMoveUnfinished
        expr: |
          max by (job, cluster) (fedkin_pending_moves) > 0
            unless sum by (job, cluster) (rate(fedkin_moved_backfill_pages_total[2m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: A federation was handed over, and may be served nowhere. Repeat "fedkin federation move".

      - alert: FedkinImportStuck
        expr: max by (job, cluster, federation) (changes(fedkin_import_progress[5m]) and fedkin_import_progress) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The move or restore of {{ $labels.federation }} has stopped. Repeat its command."

      - alert: FedkinBackupBehind
        # A node that is cut off sees no new change, and so no lag.
        expr: min by (job, cluster, federation) (fedkin_backup_lag_seconds unless on (job, cluster, instance) fedkin_has_quorum == 0) > 60
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The loss of this site would lose over a minute of the uploads of {{ $labels.federation }}."

      - alert: FedkinBackupOld
        expr: |
          time() - max by (job, cluster, federation) (fedkin_backup_timestamp_seconds) > 86400
            unless min by (job, cluster, federation) (fedkin_backup_lag_seconds) <= 60
        for: 12h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.federation }} has no backup from the last day."

      - alert: FedkinMetricsTokenInvalid
        expr: min by (job, cluster) (fedkin_federation_metrics_hidden) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The scrapes have no valid viewer token, so the alerts about single federations cannot fire.

      - alert: FedkinSlowNode
        expr: avg_over_time(fedkin_node_slow[10m]) > 0.5
        labels: {severity: ticket}
        annotations:
          summary: "The other nodes skip {{ $labels.instance }} because it answers late."

      - alert: FedkinCacheTooSmall
        expr: fedkin_cache_shortfall_bytes > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot cache all its slices. Raise cache_bytes."

      - alert: FedkinUpgradeUnfinished
        expr: max by (job, cluster) (fedkin_node_max_level) > max by (job, cluster) (fedkin_cluster_level)
        for: 12h
        labels: {severity: ticket}
        annotations:
          summary: Nodes have a new release. Upgrade the others and run "fedkin cluster finalize", or go back.

      - alert: FedkinClustersShareLabels
        expr: count by (job, cluster) (count by (job, cluster, cluster_id) (fedkin_node_info)) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: One cluster can hide the alerts of another. Give each its own target label "cluster".
