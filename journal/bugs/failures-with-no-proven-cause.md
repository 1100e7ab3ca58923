# Failures with no proven cause

**Found by** the models that made [the independent check](../independent-check.md) and [the review of operating](../review-operating.md). Another repeated them on cores of its own, on a machine whose disk others shared.
Only the last still had its logs. **None came again in its own run, which does not undo it.**

| Failure | Shown | Not shown |
| --- | --- | --- |
| `53000` for a message of three definitions, in torture's `hubs` | Its cause, by delays. With 120 ms added to every node's messages, each definition alone succeeded in 1.5 s, and three in one message got `53000` at 1.85 s. A message of up to ten statements has one deadline. That is [not changed](../one-deadline.md#one-rule-for-late-refusals), as its refusals would then be late | That the machine's load was what made each take a second |
| `53000` during a drain, in torture's `standing` | [A bug](a-scan-outdated-another-ranges-refusal.md) that gave that code while every range had its majority: an ordered scan of over 1.5 s met a later range's change of leader. It is fixed | That it was this. The refused statement was not recorded, and the load was up to 110 |
| A write of old readings refused after 2.48 s, in `sealed` | Nothing new. [A queued post's second deadline](a-slow-network-gave-a-queued-post-a-second-deadline.md) has the same signs, and has been fixed since | That it was this. The run's flags were not recorded, so the repeat only resembles it |
| A small scan with no reply in 5 s, of which it queued for 3, in the checker's `hubs` | By reading only: a scan's waits for a core count as its work, so after 200 ms it is a long request, which no deadline ends. It is answered late, and not refused | Why it queued for so long. It was not forced |
| `58000` after 2.138 s, 0.8 s after the majority had resumed, in `later` | [A bug](a-scan-outdated-another-ranges-refusal.md) with just those signs, forced on real nodes. It is fixed | That another range's scan took 0.6 s or more in that run. The nodes' logs lack that statement, as they keep only so many slow ones |

## Every run that was begun

| Code | Run | Cores | Result |
| --- | --- | --- | --- |
| `d0c296bb` | The checker's `hubs`, seed 5001 | 6 | Passed: 188,539 writes, with no late reply |
| The same | `shoal torture --scenario hubs --seed 496115199` | 8 | Passed |
| The same | `shoal torture --scenario standing --seed 84211` | 8 | Passed, with two drains |
| The same | Two ranges that recover one after the other, beside a long scan | 8, beside builds | Two first forms of the script could not tell. The third **failed** twice in two, and once in one on release 0.4.0. Its control passed |
| The same | A long listing, with one leader paused | The same | Passed twice while the ranges were left on the same nodes. With the second moved, it **failed** twice in two, and once in one on 0.4.0. Its control passed |
| A fix that was dropped | The two ranges | The same | Passed three times |
| With the fix | Both | The same | Passed three times each |
| None | The next run and the last | | Did not start, as the program had not been built |
| `4a5346ef` | All 15 scenarios of `shoal torture`, seed 5002 | 8 | Passed |
| The same | Definitions on three nodes, with delays of 0, 60, 120 and 200 ms | 8 | As above. At 60 ms three together got `40003`, and at 200 ms so did each alone, all at 1.85 s |
| The same | Five nodes for 4 min, seed 90533, `-work sealed,history,backlog,late,frozen,fixes,backup,cursors`, under 14 kinds of fault | 8 | Passed: 203,027 writes, with no late refusal. The stricter checker judged 583 listings |
