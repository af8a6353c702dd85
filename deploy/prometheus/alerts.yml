# Examples, for one cluster. "page" is for what cannot wait until morning.
# Streams that are syncing raise nothing: that is a wave at work, and they are as safe as they were.
groups:
  - name: streamlift-cluster
    rules:
      - alert: StreamliftStreamsLost
        expr: max(streamlift_cluster_streams_lost) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} streams have lost their majority for good"
          action: "'streamlift stream list --lost' names them, and 'streamlift stream recover' shows what survives."

      - alert: StreamliftStreamsUnavailable
        expr: max(streamlift_cluster_streams_waiting) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} streams cannot serve"
          action: "Start the nodes that 'streamlift stream list --waiting' names. For one that is retired, keep its disk for 'streamlift stream recover'."

      - alert: StreamliftStreamsDegraded
        expr: max(streamlift_cluster_streams_degraded) > 0 unless max(delta(streamlift_cluster_streams_degraded[10m])) < 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} streams are short of a copy, and repair is not gaining"
          action: "'streamlift stream list --degraded' says why. Repair may need more nodes, or more room."

      - alert: StreamliftRegistryUnreachable
        expr: absent(streamlift_cluster_registry_up == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No node that was asked can reach the registry
          action: Start its members. Appends and reads go on, but new streams, repair and the other cluster alerts do not.

      - alert: StreamliftRegistryMemberDown
        expr: max by (member) (streamlift_cluster_registry_member_up) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Registry member {{ $labels.member }} is down"
          action: Start it. If its disk is gone, start one of the same name on an empty directory.

      - alert: StreamliftRegistryOverloaded
        expr: sum(rate(streamlift_registry_requests_refused_total[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The registry is refusing changes
          action: Pause a wave, or give its members more cores or faster disks.

      # It says nothing until there has been a first backup.
      - alert: StreamliftBackupOverdue
        expr: time() - max by (kind) (streamlift_cluster_last_backup_timestamp_seconds{prefix=""}) > 2 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The last good backup of the {{ $labels.kind }} began {{ $value | humanizeDuration }} ago"
          action: "Read the output of the job that runs 'streamlift backup create' or 'streamlift registry export'."

      - alert: StreamliftNodeDown
        expr: max by (node, zone) (streamlift_cluster_node_up) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is down"
          action: "Start it; its last log line says why it stopped. If it is gone for good, 'streamlift node retire'."

      - alert: StreamliftNodeUnproven
        expr: max by (node, zone) (streamlift_cluster_node_up) == 1 and max by (node, zone) (streamlift_cluster_node_proven) == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has not finished recovering from a crash"
          action: It waits for a peer that is down. Start that peer, or retire it.

      - alert: StreamliftWaveStalled
        expr: |
          max by (wave) (streamlift_cluster_wave_running) == 1
          and max by (wave) (changes(streamlift_cluster_wave_upgraded_streams[5m])) == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Wave {{ $labels.wave }} is finishing no streams"
          action: "'streamlift stream list --wave {{ $labels.wave }}' says what each waits for."

  - name: streamlift-nodes
    rules:
      - record: streamlift:append_duration_seconds:p99
        expr: histogram_quantile(0.99, sum by (le) (rate(streamlift_append_duration_seconds_bucket[1m])))

      - alert: StreamliftAppendsSlow
        expr: streamlift:append_duration_seconds:p99 > 0.1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Append p99 is {{ $value | humanizeDuration }}"
          action: Sort the console's nodes by p99 to find a slow one. If a wave is running, pause it.

      - alert: StreamliftTurningRequestsAway
        expr: rate(streamlift_requests_overloaded_total[1m]) + rate(streamlift_requests_timed_out_total[1m]) > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is turning requests away"
          action: "Check its disk and processor, or add nodes and run 'streamlift rebalance'."

      - alert: StreamliftDiskNearlyFull
        expr: streamlift_disk_free_bytes / (streamlift_disk_size_bytes or (streamlift_disk_used_bytes + streamlift_disk_free_bytes)) < 0.1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left, and stops at none"
          action: "Make room, or add nodes and run 'streamlift rebalance'."

      - alert: StreamliftHistoryDamaged
        expr: increase(streamlift_history_damaged_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Events on {{ $labels.instance }} failed their checksum"
          action: "Move the streams off that disk with 'streamlift node drain'."

      - alert: StreamliftMergesBehind
        expr: streamlift_store_history_runs > 100 or streamlift_store_state_runs > 100
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} unmerged runs, and refuses appends at 160"
          action: "See whether streamlift_store_merge_backlog_bytes falls. If not, give it a faster disk or more room, or add nodes and run 'streamlift rebalance'."

      - alert: StreamliftIndexCacheMisses
        expr: rate(streamlift_store_index_cache_misses_total[10m]) > 2000
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reads its indexes from the disk {{ $value | humanize }} times a second, which slows cold reads"
          action: "Raise --cache-mib, and the heap with it."

      - alert: StreamliftScrubOverdue
        expr: streamlift_store_scrub_age_seconds > 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The scrub on {{ $labels.instance }} has not ended a pass for {{ $value | humanizeDuration }}, so damage may lie unseen"
          action: "Check that its disk has bandwidth to spare, and that the node stays up for more than ten minutes at a time."

      - alert: StreamliftWipeOverdue
        expr: streamlift_wipe_overdue_seconds > 0
        labels: { severity: ticket }
        annotations:
          summary: "Erased or deleted events may have stayed in the files of {{ $labels.instance }} for {{ $value | humanizeDuration }} longer than --wipe-within"
          action: "Run `streamlift cluster wiped`, which says what the node is waiting for."

      - alert: StreamliftFeedGroupBehind
        expr: max by (group) (streamlift_cluster_feed_group_lag_seconds) > 600
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The feed's group {{ $labels.group }} is {{ $value | humanizeDuration }} behind"
          action: "Run `streamlift feed status`. Start workers if it has too few, or delete the group if nobody needs it."

      - alert: StreamliftCertificateExpiring
        expr: streamlift_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          action: "'streamlift certs add --renew', and copy the directories to every node and registry member."
