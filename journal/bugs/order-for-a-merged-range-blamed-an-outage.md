# An order for a range that had been merged away blamed an outage

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Two clients split, moved and merged ranges of a healthy cluster. Some calls got `53000` for an election, or `58000` for a lost majority, of a range that no longer existed.

**Cause.** An order finds its leader by the range's id. Nodes that have merged the range away answer as voters without their replicas do.

**Fix.** Before it blames either, the order asks the directory whether a newer range has taken that one's place. If so it is stale, and is worked out again or ends with `40001`.

**Tests.** `balance` `TestAnOrderForARangeThatWasMergedAwayBlamesNoOutage`.

**Cost.** It still takes 1.5 s to find that out. With the meta range down too, a true refusal comes 250 ms later.
