# A drained machine's key stayed a member's

Found by a model that tested 0.6.0 (K833). The known issue about Kubernetes at the end came from the same list.

**How it showed.** All machines had one certificate of 20 years, and nothing could be revoked. Whoever got a drained machine's disk could join the cluster, or run `shoal recover` on it.

**Cause.** Membership was the authority's signature alone. An earlier attempt stopped at "binding keys to nodes needs an enrolment with the authority's key, which no node has". That guess was wrong: a key need not be bound before it is used, only refused afterwards.

**Fix.** `shoal init` makes `hosts/HOST` for each host, so the manual's procedure has the same steps. From cluster version 8, a node records the fingerprints of its keys in the meta range.
A key is revoked when a removed node has had it and no member uses it. That is a function of the list of nodes, so there is no new command, and no list to keep. Both ends of a handshake check it, also for those who have no id, as joiners and tools do. Open connections end after 30 s, in which a drained node finishes its statements.

| Option | Why not |
| --- | --- |
| The shared key only admits, and each node makes its own | The drained machine could still join as a new node |
| Revoke at the drain, for good | A cluster with a shared key could never be rid of it. As it is, it goes once each member has its own, with no new authority and no restart |
| Take a node whose key is not recorded for having its own | Just after finalizing, a drain could then revoke the shared key, and lock every node out for good. Such a node holds back all revocations |
| Leave out nodes that were displaced | One whose address another has taken would be locked out before it could say where it is now |
| Remove `keys/nodes` | Scripts and StatefulSets need one folder. It stays, with a key that is not the operator's |

**Cost.** A machine that is drained or given up needs `shoal certify` to come back. A host's certificate names only that host, so a load balancer's name needs `shoal certify` too. Each node registers once more after finalizing.
A shared key, as on Kubernetes, still cannot be revoked while it is used, and clients still take a revoked certificate for its own hosts.

**Tests.** `TestADrainedMachinesKeyIsNoMembersAnyMore`, `TestAKeyIsRevokedOnceItsNodeIsRemovedAndNoMemberUsesIt`, `TestARevokedKeyMakesNoConnectionAndSoonLosesItsOpenOnes`, `TestEachHostOfANewClusterHasAKeyOfItsOwn`.

## A pod on a drained pod's volumes never started

A StatefulSet keeps the claims of a pod that is scaled away. The next pod of that name found a removed node's folder, exited for ever, and used up the disruption budget.
The manifest now gives the node its pod's UID. A node that is removed while it serves notes that UID, and goes on exiting there, since it is about to be scaled away. In any other pod it moves the folder aside, and joins anew.
`whenScaled: Delete` would have been one line, but scaling to 0 would then delete the whole cluster's data. Joining again at once would have moved replicas onto the pod that is about to go.
`TestALaterPodOnTheVolumesOfADrainedOneJoinsAsANewNode` runs real processes. Real pods are still untested.
