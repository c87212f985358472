# Input of `promtool test rules`: no alert fires on a healthy cluster, and all on a failing one.
rule_files: [../../packaging/examples/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: stripecache_controller_leader, values: 1+0x70}
      - {series: stripecache_token_file_invalid, values: 0+0x70}
      - {series: stripecache_memory_keeper_missing, values: 0+0x70}
      - {series: stripecache_state_file_unwritable, values: 0+0x70}
      - {series: 'stripecache_events_total{event="controller.store_error"}', values: 3+0x70}
      - {series: stripecache_unavailable_groups, values: 0+0x70}
      - {series: stripecache_min_redundancy, values: 3+0x70}
      - {series: 'stripecache_misses_total{reason="evicted"}', values: 0+100x70}
      - {series: stripecache_repair_backlog_bytes, values: 0+0x70}
      - {series: 'stripecache_nodes{state="up"}', values: 200+0x70}
      - {series: stripecache_max_slots_per_rack, values: 3+0x70}
      - {series: stripecache_parity_chunks, values: 3+0x70}
      - {series: stripecache_eviction_age_seconds, values: 60+0x70}
      - {series: stripecache_evictions_total, values: 5+0x70}
      - {series: stripecache_memory_limit_bytes, values: 100+0x70}
      - {series: stripecache_memory_resident_bytes, values: 98+0x70}
      - {series: stripecache_chunk_bytes, values: 96+0x70}
      - {series: stripecache_hits_total, values: 0+6000x70}
      - {series: 'stripecache_request_duration_seconds_count{request="read_chunk"}', values: 0+60000x70}
      - {series: stripecache_gateway_hits_total, values: 0+6000x70}
      - {series: 'stripecache_events_total{event="get.hedge"}', values: 0+600x70}
      - {series: 'stripecache_namespace_hits_total{prefix="a/"}', values: 0+600x70}
      - {series: 'stripecache_namespace_misses_total{prefix="a/"}', values: 0+300x70}
      - {series: 'stripecache_namespace_evicted_misses_total{prefix="a/"}', values: 0+10x70}
      - {series: 'stripecache_namespace_used_bytes{prefix="a/"}', values: 104+0x70}
      - {series: 'stripecache_namespace_quota_bytes{prefix="a/"}', values: 100+0x70}
      - {series: 'stripecache_namespace_used_bytes{prefix=""}', values: 500+0x70}
      - {series: 'stripecache_namespace_quota_bytes{prefix=""}', values: 0+0x70}
      - {series: 'stripecache_namespace_reserve_factor', values: 1+0x70}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 65m, exp_samples: []}

  - interval: 1m
    input_series:
      - {series: stripecache_controller_leader, values: 0+0x70}
      - {series: stripecache_token_file_invalid, values: 1+0x70}
      - {series: stripecache_memory_keeper_missing, values: 1+0x70}
      - {series: stripecache_state_file_unwritable, values: 1+0x70}
      - {series: 'stripecache_events_total{event="controller.store_error"}', values: 0+9x70}
      - {series: stripecache_unavailable_groups, values: 2+0x70}
      - {series: stripecache_min_redundancy, values: 0+0x70}
      - {series: 'stripecache_misses_total{reason="lost"}', values: 0+1x70}
      - {series: stripecache_repair_backlog_bytes, values: 9+0x70}
      - {series: 'stripecache_nodes{state="dead"}', values: 4+0x70}
      - {series: 'stripecache_node_problem{node="a",problem="slow"}', values: 1+0x70}
      - {series: stripecache_max_slots_per_rack, values: 4+0x70}
      - {series: stripecache_parity_chunks, values: 3+0x70}
      - {series: stripecache_eviction_age_seconds, values: 60+0x70}
      - {series: stripecache_evictions_total, values: 0+5x70}
      - {series: stripecache_memory_limit_bytes, values: 100+0x70}
      - {series: stripecache_memory_resident_bytes, values: 98+0x70}
      - {series: stripecache_chunk_bytes, values: 70+0x70}
      - {series: stripecache_gateway_hits_total, values: 0+6000x70}
      - {series: 'stripecache_events_total{event="get.hedge"}', values: 0+9000x70}
      - {series: 'stripecache_namespace_hits_total{prefix="a/"}', values: 0+600x70}
      - {series: 'stripecache_namespace_misses_total{prefix="a/"}', values: 0+300x70}
      - {series: 'stripecache_namespace_evicted_misses_total{prefix="a/"}', values: 0+200x70}
      - {series: 'stripecache_namespace_used_bytes{prefix="a/"}', values: 150+0x70}
      - {series: 'stripecache_namespace_quota_bytes{prefix="a/"}', values: 100+0x70}
      - {series: 'stripecache_namespace_used_bytes{prefix=""}', values: 500+0x70}
      - {series: 'stripecache_namespace_quota_bytes{prefix=""}', values: 0+0x70}
      - {series: 'stripecache_namespace_reserve_factor', values: 0.8+0x70}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: [{labels: "{}", value: 18}]
