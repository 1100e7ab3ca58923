# Two holders of a session each saved a message with no timestamp

**Found by** a model that tested the fixes.

**How it showed.** A `shoal mqtt` was paused, and another took its session and saved ten messages with no timestamp. They were deleted. The first woke, read them from its socket, and saved them again.

**Cause.** Each subscriber gives such a message the time of its own arrival, so no tombstone or stored reading meets the second copy.

**Fix.** MQTT 5 has a reason for hanging up that says "session taken over". After it, the unacknowledged lines that got their time from their arrival are kept as `repeat`, and the subscriber forgets those messages, so that it saves them if the broker sends them again.
A subscriber that wakes already asks its broker before it posts. That question now waits for the reason, which Paho tells after it has closed the connection.

| Option | Verdict |
| --- | --- |
| Do the same after any lost connection, or any pause | Every broken connection would leave copies among the rejected readings, and a broker that restarts with no sessions would leave only those |
| Hold the lines until the next connection shows whether they come again | Nothing could be saved while the broker is away, NATS resends only after its own wait, and a broker with an old file of sessions looks like a takeover |
| **Go by the broker's reason** | Chosen |

**Left.** Mosquitto 2.0.20 gives the reason, and 2.0.11 did not. 3.1.1 has none. Such a connection ends with the same bytes as one whose messages nobody else has, where they must be saved.
A message that one has saved and not yet acknowledged is saved by the other too, as after a kill.

**Tests.** `TestASessionsFormerHolderDoublesNoMessageWithNoTimestamp` and `TestAMessageThatWasLeftToAnotherSubscriberIsSavedIfItComesBack`. `TestAFormerHolderThatIsToldNothingDoublesNoMessageWithNoTimestamp` is expected to fail.
