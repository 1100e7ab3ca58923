# 0.6.0's final code on separate machines

The [earlier runs](where-the-time-goes.md) were single ones, of four different commits, and none ran beside 0.5.0.

## The questions

1. Do the twelve four-core machines that the guide recommends hold `veltra` through each fault on the final code, three times, and how does 0.5.0 do on the same machines?
2. Did pacing the reads that [fall back on voters](falling-back.md) calm a zone's return, and the first load of copies? It was shown only in simulation, and only hundreds of servers crowd three voters.
3. What do five times the load on 36 machines, and ten times on 108 through a zone's loss, cost on the final code? One machine cannot generate either.
