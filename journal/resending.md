# Sending a write again

**Problem.** A request that waits in a paused node's socket is saved whenever the node goes on, also after the sender has sent it another way and an admin has deleted it. [The bug](bugs/a-paused-node-undid-a-delete.md) has the cases.

The options were reasoned from the code. Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| The sender gives a recent stamp as the write's `since` | No wait, and ranges already check it | It covers only readings that would fill a deleted time. A `TRUNCATE` gives the table a new id, which the late request would find by name. Rows have no such check. If the sensor has a newer reading by then, the deleted one lands in `rejected_readings` as `late` |
| A handshake: `Expect: 100-continue`, and no `COPY` data before `CopyInResponse` | Standard, and works with 0.5.0's nodes | A proxy may answer it itself or never, and an `INSERT` has none |
| Stop at a silent node | Simple | Its user runs the command again, which is the same race. A subscriber cannot stop |
| **A deadline on the cluster clock** | One comparison before any write begins, whatever it writes and however that is removed | The sender must wait out an unanswered try |

That wait is free after a silence, since the tools take at least as long to leave a node. It costs up to 5 s after a reset, or after a proxy's 502 or 504, which say nothing of whether the node still has the request.
It compares stamps and not seconds, because the clock can stand still.

A statement's deadline is for its beginning, and not for its last byte: a `COPY` of 16 MiB over a slow link would never meet one. From its beginning, the existing rules for a write under way hold.
A post's deadline is checked again once its body has arrived, and before it keeps rejected readings, since its sender has a timeout of its own by which to choose it.
The same for a `COPY` would make an import of late readings start each slow statement again, so a node that is paused within one can still keep a deleted reading as `late`.

`shoal bench` sends no deadline. It deletes none of its readings, and a header that changes with each post would keep it off the path for repeated headers that gateways take.

**A wrong guess.** The first plan was the `since`. Reading `isRunHeld` showed that it holds back only a reading that would be saved, and not one that would be rejected.
