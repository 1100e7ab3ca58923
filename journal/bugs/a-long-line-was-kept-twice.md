# A long line was kept twice, and copied often

**Found by** a model that steadied the tests: keeping a message of 65 MiB allocated 4.4 GB.

**Cause.** A profile shows nothing that grows faster than the message. A range allocated about nine times the base64 while it applied the rows, since a rejected text is a part of its key. The test had three replicas, and the line was kept twice: with its message, and again as too large to post.

**Fix.** Such a line is refused when it is decoded, so only its message is kept. Two places that copied a whole key to find its device now copy the device, and a command's texts grow in larger steps.

One such message through Mosquitto to one node, once each on a shared machine:

| | Time | The connector's peak | The node's peak | Rows |
| --- | --- | --- | --- | --- |
| Before | 18.2 s | 1,209 MiB | 778 MiB | 2,776 |
| After | 12.2 s | 577 MiB | 739 MiB | 1,388 |

**Test.** `TestAMessageThatFitsNoPostStopsNoOther`.
