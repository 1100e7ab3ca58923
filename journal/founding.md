# Founding a cluster once

## The problem

A node with an empty folder and no `--join` founded a cluster, and wrote `founded` into its keys folder so as not to do it twice.
The docs said to copy that folder to each machine, and each copy had its own right to found. So a second node that was started
without `--join` made a second cluster with the same credentials, and both took writes. The check and the write of `founded` were
also two steps: two nodes on one folder both won in 3 of 20 tries. The same copy put `ca.key` and the administrator's password on
every machine, and the systemd unit could not found at all, because it mounts `/etc` read-only.

## Options

| Option | Why not |
| --- | --- |
| Only correct the docs: copy less, and give `admin.json` to the first node | The secret stays on that node. If its disk is emptied and the keys are read-only, it founds again |
| Name the founder in `shoal init`, and compare with the host name | Host names, `--machine` and `--hosts` often differ, and the emptied founder still founds again |
| Probe the other hosts before founding | Two nodes that start together both find nothing |
| **Nodes only wait; the operator's folder founds, once, over the peer port** | Chosen |

The right to found must exist in exactly one place, and the only thing that there is one of is the operator's folder. `founded` is
created with `O_EXCL` after the TLS handshake, so a mistyped address does not use it up, and before the order is sent, so a lost
reply cannot lead to a second order. The node receives only hashes.

All nodes now run one command line for life, which also removed the "leave this out the first time" from the unit's settings.

A node that is given the original folder and no `--join` still founds by itself. That is what `shoal local` and the tests do,
and the claim is the same one. A file that holds its own inode number tells that folder from its copies, as the Raft log does for
restored disks. At first `shoal found` demanded the original too. That failed at once for a cluster that can be reached only from
another machine than the one that made the keys, and a command that is typed once is no accident, so the check went. Scripts that founded from a copy break, with a message that names `shoal found`.

## Health that was falsely good

- `/ready` looked at the clock and at lag, but not at leaders. It now fails if a range that votes here has had no leader or no
  majority for a second. Without that second, every ordinary election would take three nodes out of a load balancer.
- `shoal_ranges_lacking_voters` counted silent voters, so one voter of one counted as whole.
- A node whose certificate has expired could exit, which would name the cause. It does not: its open links still work, all
  nodes share one expiry, and one machine's wall clock is not to be trusted with stopping it.
- The heat map is kept by each range's leader, so a death erases part of it. Copying it to the other voters would triple the
  console's traffic for a rare view. The page draws that time as "no record" instead.
