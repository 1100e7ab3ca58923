# Fragments that grow

**Problem.** A fragment is encoded by reflection, field by field, and 0.5.0 accepts one format. So any new field in a plan would have failed every
query that crossed releases during a rolling upgrade.

| Option | Why not |
| --- | --- |
| Tagged fields, as in protobuf | A new format for all fragments, which 0.5.0 cannot read. An old node would also skip a field that it does not know, and answer another question |
| Encode at the cluster's version | Operator trees are pooled with their encoded fragment, so each would need the version at which it was built. Every fragment's bytes change at finalizing, which empties the replicas' caches at once |
| **The oldest format that holds the fragment** | Chosen. The bytes follow from the fragment alone, and a plan that uses nothing new is byte for byte what 0.5.0 sends |

The encoder tries the first format, and starts again if it meets a newer field that is set. It runs once for each operator tree, and not for each query, so that was not timed.

The optimizer is told the cluster's version, so that a rule which only gains speed can hold back. What cannot hold back gets `55000` at planning, and not an old node's complaint about a format.

**A wrong guess.** The cached plan's check of the version first went into `holdIn`. A write in flight uses that too, to see whether its table has changed, so finalizing would have failed those writes. It is in `fits`.
