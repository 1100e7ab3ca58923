# What a connector does with a message that it cannot read

## The problem

`shoal mqtt` and `shoal kafka` acknowledged such a message once they had offered it to `shoal.refused_lines`. That is a log: it takes 2 KiB of 2,000 lines a minute, and answers before it has stored them.
One start with the wrong `--format` emptied a queue of 5,000 messages and kept 2,000 (K815). A wrong `--record-key` committed 50,000 records (O820).

## Options

None of the others was built.

| Option | Against it |
| --- | --- |
| Never acknowledge one | One device that sends junk fills the broker's window, which is 20 messages under 3.1.1, and stops all others |
| End the command if its first hundred messages are unreadable | It loses the 99, and whatever a flag that is right for some topics cannot read |
| A new table and endpoint | It needs a cluster version, a backup's format and a retention of its own |
| Keep all of them whole, and acknowledge | Nothing is lost, but a wrong flag moves a whole queue into a table, from which someone must publish it again |
| **Keep them whole once the flags are proved, and else leave them with the broker** | Chosen |

## The design

A kept message is lines of line protocol, of the one device that takes rejected readings even at full memory. So it waits, is sent again and is acknowledged by the code that does so for every other line, and a node of 0.6.0 keeps it too, as `repeat`.
A sender that is limited to plants may write that device only with `reject=unreadable`, since nothing says whose a message is.

Flags are proved once any reading has been saved or rejected with them. Their digest is in MQTT's session file, and in the metadata of Kafka's commits.
The first design proved them anew in each run. A restart at night, when only junk came, would then have filled the window before the first good message.
A reviewer showed that retained values with no time did fill it in a first run, so those are kept at once.
A first run can still meet such a queue, which is what `--keep-unreadable` is for.

A node now lists the numbers of a post's malformed lines. One of 0.6.0 does not, so such a post waits as if all of it were deferred.

## What it costs

A stream whose every message has a part that is no reading, such as an array, is stored a second time as text until `--ignore` names that key.
A string of over 64 KiB makes its message unreadable too, since only its start is rejected. The socket no longer cuts a message of over 96 MiB, so the command's memory follows the broker's limit.
One node with 512 MiB, on a machine that others overloaded, kept 90 MiB of random bytes in 27 s, and a flood of such messages of 1 MiB at about five a second. Later readings wait for that long.
