# Founding and probes in Kubernetes

**Problem.** Pods that were imitated with processes met three traps. `/health` did not answer before founding, `shoal found` failed when repeated or given
read-only keys, and a recursive `chgrp` made every folder a copy. The last had been fixed since, by comparing times of birth. Some file systems have none,
so the manifest also sets `fsGroupChangePolicy: OnRootMismatch`. How rollbacks are caught did not change.

## Founding with keys that cannot record it

The file `founded` keeps one set of keys from making two clusters. A mounted secret cannot hold it.

| Option | Outcome |
| --- | --- |
| Skip the record | Rejected. A job that ran again after the first pod had lost its volume would found a second cluster |
| Copy the keys to a scratch volume | The same, as the record goes with the pod |
| Let `--peer` take a list, all of which must be waiting | Safe only if the operator lists them all |
| Ask the waiting node for its `--join`, and require all of those to be waiting | Chosen. Silence is a refusal, and the order goes to the least address, so callers that race meet at one node |

This still founds anew if every node in `--join` has lost its disk, or if the nodes' lists differ. The question is a second TLS protocol name, so the order itself is as in 0.5.0.
A node's HTTP port shows the same certificate as its peer port, so "is in a cluster" also needs the port to have asked for the caller's.

## Probes

The HTTP port answers `/health` and `/ready` from the moment the disk has been probed, which also covers a long replay of the log. Other requests are still dropped.

## The image

| Option | Outcome |
| --- | --- |
| `crane append` | Not tried further: `crane mutate`, which sets the entry point, wants a registry |
| `go run` of `umoci` | Go refuses, as its module has `replace` directives |
| Debian's `umoci` | Chosen. It writes an OCI layout offline |

## A wrong guess

The first test of a rollback copied old files over the new ones, and the node noticed nothing. The log's newest segment was still there, so the log had not gone back.
The test now moves the folder aside, runs the node on a copy, and moves the first one back, which keeps the inodes as a volume's snapshot does.
