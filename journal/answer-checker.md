# Checking every answer at 20,000 queries a second

## The problem

The benchmark must judge each answer while writes are in flight, share no code with the store, work for
users' own queries, and leave the machine to the store.

## What the answer should be

| Option | Verdict |
| --- | --- |
| Run the SQL on PostgreSQL as well | Reasoned only. It needs about 110 cores for this load, and has another snapshot |
| A small SQL interpreter in the checker | Reasoned only. It would be a second engine with its own bugs, and could not bound an answer |
| A function for each of veltra's kinds | Users' queries would go unchecked |
| **A description beside the SQL**: scope, sensor, columns, order | Chosen. It covers all of `veltra` and `ragged`, whose SQL looks nothing alike |

Before Shoal ran, the descriptions were checked against PostgreSQL 15: `veltra`, `mixed-hot` with two clients,
and `ragged` gave no wrong answer in 6,346.

## Uncertainty

A query overlaps with writes, and `now()` moves while it runs. A tolerance on the values would hide a single
dropped reading, which moves a line's mean by far less than the writes in flight do. So the value check searches:
one edge of the window for all devices, and for each device a whole number of requests. Rows that share no
device are independent, which makes it a few hundred combinations for each model of a line. In a 70 s run at
full scale, 36,833 searches ended and 4 ran out of budget.

Cost of one check (`go test ./internal/bench/check -bench .`, lines of 1,500 devices, a shared machine):

| Kind | Bounds | Values |
| --- | --- | --- |
| `device` | 1.5 µs | 11 µs |
| `cell` | 8.9 µs | 139 µs |
| `line` | 63 µs | 2.9 ms |

So bounds are affordable for every answer, and values get 2.5% of a core for each kind. The whole generator
took 2.8 cores at full scale. Its profile is flat: system calls, formatting, gzip and checking each take a sixth or less.

## Several client machines

Giving each client its own plants would keep the ledger local, but the hot plant's client would then send 80% of
all queries. Sharing timestamps would trust the machines' clocks. Instead clients speak in lock-step rounds, and
a foreign write gets the times of the rounds around it, on the hearer's own clock. Answers wait two rounds
before they are checked.

## Mistakes

- **A false alarm, once in 720,000 queries.** Two devices tied for tenth place with a mean of exactly 3.036512.
  The checker broke the tie by name, as the query says, but the store's two floats need not be equal to the
  last bit. A tie in a computed float may now fall either way at a `LIMIT`.
- **The client collapsed under a backlog.** The socket's deadline was the query's, so once the queue was a
  timeout long, every query expired in flight and broke its connection. A run fell to 400 queries a second and
  stayed there. The socket now gets a whole timeout, and a late answer counts as failed.
