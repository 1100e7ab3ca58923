# The peer transport

## Problem

Every query may cross the network twice, for the clock and for a replica, and every range with
readers sends a Raft entry each 20 ms. Library measurements made before this work put a gRPC unary
call at 31 µs of CPU on one core and 195 µs on eight, with 140 allocations, and an idle connection
at 8 goroutines. The gap between one core and eight is wake-ups.

## Choice

Plain frames over mutual TLS, with no writer goroutine. The sender that finds a link idle encrypts
and writes on its own goroutine. Frames that arrive meanwhile leave together.

That needs a TLS write that cannot block, or a paused peer would stall Raft's loop. `crypto/tls`
has none, and a write deadline corrupts its state. So the connection under TLS only gathers records,
and the transport then hands the kernel as much as it takes. A goroutine is started only for what is
left, or for a batch over 128 KiB.

`BenchmarkCall`, a 100-byte echo with both ends in one process, on a shared machine:

| Callers | One core | Eight cores | Allocations |
| --- | --- | --- | --- |
| 1 | 14 µs | 37 µs | 6 |
| 64 | 11 µs | 7 µs | 4 |

These are elapsed times with TLS, and the gRPC figures are CPU times without, so only the one-core
column compares. A gRPC transport was not built.

## Smaller decisions, reasoned and not measured

- **Two lanes.** A snapshot chunk queued ahead of a heartbeat would look like a dead node.
- **One connection serves both directions.** That halves handshakes and lets acknowledgements ride on data.
- **"Not sent" is told from "lost".** It is the difference between `58000` and `40003` for a write.
- **`TCP_USER_TIMEOUT` of 3 s.** Retransmissions back off, so a healed partition would otherwise linger.
- **Closing an idle link takes a frame each way.** A close means "the peer died" to Raft's failure
  detector. The first version closed 20 s after one side went idle, which would have cut off a
  slow request from the other side.

## What the lanes do not solve

On virtual machines whose traffic shares one tunnel for each pair, bulk loading raised the quick
lane's round trip from 2 ms to tens of milliseconds, and nodes raised about 150 false alarms each in
three minutes. Lanes separate queues in the process and the kernel, not in the network.
