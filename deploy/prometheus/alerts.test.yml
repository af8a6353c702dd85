# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: A wave at work, a paused one, and a repair that is gaining raise nothing
    interval: 1m
    input_series:
      - { series: streamlift_cluster_registry_up, values: 1x60 }
      - { series: streamlift_cluster_streams_syncing, values: 50000x60 }
      - { series: streamlift_cluster_streams_degraded, values: 800000-1000x60 }
      - { series: 'streamlift_cluster_wave_running{wave="1"}', values: 1x60 }
      - { series: 'streamlift_cluster_wave_upgraded_streams{wave="1"}', values: 0+1000x60 }
      - { series: 'streamlift_cluster_wave_running{wave="2"}', values: 0x60 }
      - { series: 'streamlift_cluster_wave_upgraded_streams{wave="2"}', values: 7x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 60m, exp_samples: [] }

  - name: What is stuck is reported once, however many nodes say so
    interval: 1m
    input_series:
      - { series: 'streamlift_cluster_registry_up{instance="a"}', values: 1x60 }
      - { series: 'streamlift_cluster_registry_up{instance="b"}', values: 0x60 }
      - { series: 'streamlift_cluster_streams_degraded{instance="a"}', values: 9x60 }
      - { series: 'streamlift_cluster_streams_degraded{instance="c"}', values: 9x60 }
      - { series: 'streamlift_cluster_wave_running{wave="1"}', values: 1x60 }
      - { series: 'streamlift_cluster_wave_upgraded_streams{wave="1"}', values: 7x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="StreamliftStreamsDegraded"}', value: 1 }
          - { labels: '{alertname="StreamliftWaveStalled"}', value: 1 }

  - name: Silence about the cluster is itself an alarm, and so are slow appends
    input_series:
      - { series: 'streamlift_append_duration_seconds_bucket{le="0.1"}', values: 0+90x40 }
      - { series: 'streamlift_append_duration_seconds_bucket{le="0.5"}', values: 0+100x40 }
      - { series: 'streamlift_append_duration_seconds_bucket{le="+Inf"}', values: 0+100x40 }
    interval: 15s
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="StreamliftRegistryUnreachable"}', value: 1 }
          - { labels: '{alertname="StreamliftAppendsSlow"}', value: 1 }

  - name: A store that is not kept up is reported, and one that is busy for a while is not
    interval: 1m
    input_series:
      - { series: 'streamlift_cluster_registry_up{instance="a"}', values: 1x90 }
      - { series: 'streamlift_store_history_runs{instance="a"}', values: 110x90 }
      - { series: 'streamlift_store_state_runs{instance="b"}', values: 20x80 110x10 }
      - { series: 'streamlift_store_index_cache_misses_total{instance="a"}', values: 0+180000x90 }
      - { series: 'streamlift_store_index_cache_misses_total{instance="b"}', values: 0+6000x90 }
      - { series: 'streamlift_store_scrub_age_seconds{instance="a"}', values: 1300000x90 }
      - { series: 'streamlift_store_scrub_age_seconds{instance="b"}', values: 1100000x90 }
      - { series: 'streamlift_wipe_overdue_seconds{instance="a"}', values: 60x90 }
      - { series: 'streamlift_wipe_overdue_seconds{instance="b"}', values: 0x90 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="StreamliftMergesBehind", instance="a"}', value: 1 }
          - { labels: '{alertname="StreamliftIndexCacheMisses", instance="a"}', value: 1 }
          - { labels: '{alertname="StreamliftScrubOverdue", instance="a"}', value: 1 }
          - { labels: '{alertname="StreamliftWipeOverdue", instance="a"}', value: 1 }

  - name: A group of the feed that stays behind is reported
    interval: 1m
    input_series:
      - { series: 'streamlift_cluster_registry_up{instance="a"}', values: 1x20 }
      - { series: 'streamlift_cluster_feed_group_lag_seconds{group="stopped"}', values: 0+60x20 }
      - { series: 'streamlift_cluster_feed_group_lag_seconds{group="busy"}', values: 30x20 }
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="StreamliftFeedGroupBehind", group="stopped"}', value: 1 }
