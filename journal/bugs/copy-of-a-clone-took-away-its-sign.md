# A copy of a clone took away the clone's sign

**How it showed.** The copy moved to a bucket of its own. The original then saw no other user, and deleted what the stopped clone needed.

**Found by** a model that tested the operator's tools.

**Cause.** A copy inherits the list of signs, took them for its own earlier ones, and deleted them.

**Fix.** The list gets a mark where the cluster may have been copied. Signs before the mark stay until an operator claims the archive.

**Tests.** `TestACopyLeavesTheSignOfTheClusterThatItWasMadeFrom`.

**What failed.** Forgetting the inherited signs was considered. A cluster would then take its own for a stranger's after a power cut, and let nothing expire.

**Cost.** An empty object stays for each such event.
