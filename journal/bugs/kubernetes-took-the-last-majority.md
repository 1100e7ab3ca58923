# Kubernetes took the last majority, or every pod from the Service

**Found by** a model that tested 0.6.0, with the real controllers (O814, O815, O821), and by reading (K822).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An update beside a pod that was down stopped the cluster | A rolling update ignores the disruption budget | `OnDelete`, and `deploy/kubernetes-update`, which evicts |
| Two of five pods failed, and the Service had none | One probe rules the budget and the Service, and `/ready` fails beside a range with no majority | `/available`, which is `/serving` while two voters of a range are down. The budget is spent by then |
| Applying the manifest could found an empty cluster | It held the founding job | The job has its own file, and its secret is deleted |
| A pod that had been scaled away never started again | It found a drained node's volumes | The manual's steps delete its claims |

The last has no safe remedy without the operator. `whenScaled: Delete` makes a scale to 0 destroy the cluster. A drained node that joined again by itself would do so before it was scaled away, as its container restarts.

**Tests.** `node`: `TestANodeStaysAvailableBesideARangeThatHasLostTwoVoters`. `.ci/test-kubernetes` checks the strategy, that the manifest has no job, and that the update ends if it cannot list the pods.
A reviewer found, with a `kubectl` that fails, that the script at first took a failed list for an empty one, and then waited for a day.
