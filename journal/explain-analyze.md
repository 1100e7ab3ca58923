# Times and rows from the replicas

`EXPLAIN ANALYZE` counted rows only at the receiving node, and had one time, though nearly all of a query's work is in its fragments.

| Option | Verdict |
| --- | --- |
| A field in the router's replies | Every reply would grow, and relays would have to add it up |
| Counters in every operator | Every query would pay for the clock |
| **A flag in the fragment, and a list before each page** | Chosen. Pages are joined and passed on as they are, a hedged reply that loses is not counted, and other fragments do not change |

The list comes first, since a limit may never read a page's end. Such a fragment is not combined on the way, and takes the general path at its own node, so it shows a little more time and more rows at the gather than a plain run has.
The differential test also passed with every query measured.

Tables' sizes were not built. Segments give those of sealed readings, but no range knows its bytes by table, and a size that left out rows and new readings would mislead.
