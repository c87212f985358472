# Prometheus alert rules for one cluster. docs/monitoring.md says how to respond to each.
groups:
  - name: stripecache
    rules:
      - alert: StripecacheGroupsUnavailable
        expr: max(stripecache_unavailable_groups) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have no quorum, so their keys are unavailable."

      - alert: StripecacheRedundancyExhausted
        expr: min(stripecache_min_redundancy) < 1
        labels: {severity: critical}
        annotations:
          summary: "One more node failure loses objects. Do not stop any node."

      - alert: StripecacheObjectsLost
        expr: >-
          sum(stripecache_lost_objects) > 0
          or sum(increase(stripecache_misses_total{reason="lost"}[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Gets are missing because more than m holders of an object failed."

      - alert: StripecacheNoController
        expr: absent(stripecache_controller_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so failed nodes are not replaced."

      - alert: StripecacheStateStoreFailing
        expr: rate(stripecache_events_total{event="controller.store_error"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} cannot use etcd or its state file."

      - alert: StripecacheTokenFileInvalid
        expr: stripecache_token_file_invalid == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has an invalid token or TLS file, so its previous contents stay valid."

      - alert: StripecacheStateFileUnwritable
        expr: stripecache_state_file_unwritable == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} cannot write its state file."

      - alert: StripecacheMemoryKeeperMissing
        expr: stripecache_memory_keeper_missing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has no keeper, so a restart loses its memory."

      - alert: StripecacheRepairStalled
        expr: sum(stripecache_repair_backlog_bytes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }}B of chunks still wait to be rebuilt."

      - alert: StripecacheNodesDown
        expr: sum(max by (state) (stripecache_nodes{state=~"unreachable|dead"})) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are unreachable or dead."

      - alert: StripecacheNodeProblem
        expr: max by (node, problem) (stripecache_node_problem) > 0
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has the problem {{ $labels.problem }}."

      - alert: StripecacheTooFewRacks
        expr: max(stripecache_max_slots_per_rack) > max(stripecache_parity_chunks)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "One rack has {{ $value }} members of a group, so losing it loses objects."

      - alert: StripecacheEvictingRecentObjects
        expr: >-
          avg(stripecache_eviction_age_seconds and rate(stripecache_evictions_total[10m]) > 0) < 600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Objects are evicted {{ $value | humanizeDuration }} after their last use."

      - alert: StripecacheMemoryOverheadHigh
        expr: >-
          sum(stripecache_memory_resident_bytes) / sum(stripecache_chunk_bytes) > 1.1
          and sum(stripecache_memory_resident_bytes) > 0.5 * sum(stripecache_memory_limit_bytes)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The nodes use {{ $value | humanizePercentage }} of the size of their chunks."

      - alert: StripecacheFrequentHedges
        expr: >-
          sum(rate(stripecache_events_total{event="get.hedge"}[5m]))
          > sum(rate(stripecache_gateway_hits_total[5m])) > 10
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Gateways hedge more than once for each get, so some nodes or links are slow."

      - alert: StripecacheNamespaceMissesEvictedObjects
        expr: >-
          sum by (prefix) (rate(stripecache_namespace_evicted_misses_total[10m]))
          / sum by (prefix) (rate(stripecache_namespace_hits_total[10m])
          + rate(stripecache_namespace_misses_total[10m])) > 0.1
          and sum by (prefix) (rate(stripecache_namespace_evicted_misses_total[10m])) > 0.05
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the gets of '{{ $labels.prefix }}' miss an evicted object."

      - alert: StripecacheNamespaceAboveQuota
        expr: >-
          sum by (prefix) (stripecache_namespace_used_bytes)
          / (max by (prefix) (stripecache_namespace_quota_bytes) > 0) > 1.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "'{{ $labels.prefix }}' uses {{ $value | humanizePercentage }} of its quota."

      - alert: StripecacheReservesExceedCapacity
        expr: min(stripecache_namespace_reserve_factor) < 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of each reserve is protected."
