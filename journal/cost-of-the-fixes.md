# What the fixes cost

[Each bug's entry](bugs) has its own cost. This is their sum on the main job, against the release `8c18952`.

Six nodes on an otherwise idle 32-core virtual machine, the two commits in turn, three runs each:

```sh
scripts/bench-case veltra --duration 30s --set 'hot_spot.jump_every="12s"' --set 'writes.preload="2m"'
```

| Measure | `8c18952` | `bc0f9d1` |
| --- | --- | --- |
| Query p99, ms | 10.7, 7.3, 7.5 | 8.0, 7.4, 7.3 |
| Query p99, worst 10 s | 29.6, 7.7, 8.0 | 8.6, 7.8, 7.7 |
| Write acknowledgement p99 | 36.6, 26.5, 26.2 | 29.3, 27.8, 27.8 |
| Cores | 13.0, 11.4, 11.6 | 12.4, 11.5, 11.8 |

No run had a failed query or a wrong answer. The host was short of CPU during the first run of each. In the others a write took about 1.5 ms longer, which
fits the anchor's second sync. No other difference is larger than that between runs.

With one node killed under that load and started 4 s later (`scripts/bench-restart --set 'writes.preload="2m"'`), it was ready after 1.6, 1.5 and 2.0 s
at `8c18952`, and after 1.9, 1.8 and 1.9 s at `582b2af`. No query failed or was wrong. When most nodes restart, a bare majority now waits 10 s for the rest.

Not measured: the first start after the upgrade, which reads all archived readings once, and the main job after a `DELETE`. A range that has had a correction [applies writes more slowly](bugs/good-readings-late-beside-a-delete.md).
