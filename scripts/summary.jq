# Shortens the report of `shoal bench --json` to the figures that docs/reference/performance.md quotes.
#   shoal bench --cluster ./cluster --json | jq -r -f scripts/summary.jq
# Times are in ms.
def short: if type != "number" then . elif . >= 100 then round elif . >= 10 then . * 10 | round / 10 else . * 100 | round / 100 end;
def list(items): [items | short | tostring] | join(" ");
def worst(figure): [.timeline[] | figure] | to_entries | max_by(.value) | "\(.value | short) at \(.key)";

. as $report
| "\(.workload) x\(.scale), \(.nodes) nodes, \(.duration_s) s: \(.queries_per_s | round) queries/s, \(.readings_per_s | round) readings/s, \(.queries.failed) failed (\(.generator.dropped // 0) of them dropped unsent), \(.wrong_answers) wrong",
  "p50 p99 p99.9 max: \(list(.queries | .p50_ms, .p99_ms, .p999_ms, .max_ms)); worst 10 s \(.worst_10s.p99_ms | short), 1 s \(.worst_1s.p99_ms | short) at \(.worst_1s.second); write p99 \(.writes.p99_ms | short)",
  "p99/most nodes: \([.kinds[] | "\(.name) \(.p99_ms | short)/\(.most_nodes_asked)"] | join(", "))",
  "store \(.store.cores | short) cores, \(.store.memory_bytes / 1073741824 | short) GiB, \(.store.bytes_per_reading | short) B/reading, busiest \(.store.busiest_over_mean | short); generator \(.generator.cores | short) cores, delay p99 \(.generator.delay.p99_ms | short), or \(.generator.send_delay.p99_ms | short) with the wait for a connection; preload \(.preload_s | short) s",
  (.by_client // [] | .[]
    | "client \(.number) \(.host): \(.connections) connections, \(.cores | short) cores, p99 \(.queries.p99_ms | short), \(.queries.failed) failed, \(.dropped) dropped, \(.resent) resent; p99 of delay \(.delay.p99_ms | short) (\(worst(.delay_p99_ms))), of wait \(.connection_wait.p99_ms | short) (\(worst(.connection_wait_p99_ms)))"),
  "events: \([.events[]? | select(.second >= 0)] | group_by(.kind) | map("\(length) \(.[0].kind)") | join(", ")); the last at \([.events[]?.second] | max | short)",
  (.errors // {} | to_entries[] | "errors: \(.value.count) \(.key): \(.value.example[:100])"),
  (.steps // [] | .[] | "step \(.want_queries_per_s): got \(.queries_per_s | round), p99 \(.queries.p99_ms | short), worst 10 s \(.worst_10s_p99_ms | short), write \(.write_p99_ms | short), \(.store_cores | short) cores, busiest \(.busiest_over_mean | short)"),
  ([.jumps[]?.second | floor | select(. > 0 and . + 8 <= $report.duration_s)][:5][] as $at
    | "jump at \($at): busiest \(list(.timeline[$at:$at + 8][].busiest_over_mean)); worst p99 \([.timeline[$at:$at + 8][].p99_ms] | max | short)"),
  "ranges: \(list(.timeline | .[range(0; length; length / 10 | ceil)].ranges, last.ranges))"
