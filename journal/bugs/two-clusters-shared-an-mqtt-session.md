# Two clusters shared one session of MQTT

**Found by** a model that tested these fixes (N933).

**How it showed.** The same command with another cluster's `--url` took the first one's queue, and acknowledged it.

**Cause.** The default id was made of the flags alone, and a stored session with the same flags was taken whatever its cluster.

**Fix.** A new id has the cluster in it. If a stopped subscriber with the same flags saved in another cluster, the command asks for `--client-id`, since a restored cluster wants that queue and a trial must leave it. It also refuses `--format sparkplug` on a session of another format, whose queue a clean start would discard.

**Cost.** A subscriber with no `--state-dir` gets a new id once, at the upgrade.

**Test.** `TestNoSessionPassesToAnotherClusterUnlessItIsNamed`.
