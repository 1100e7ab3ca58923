# A subscriber that acknowledges after the save

## The problem

Plants publish to a broker, and the bridges that people put in between post overlapping requests: of a burst of 600 messages, Node-RED's stock nodes got 27 to 82 in.
A Sparkplug node's stored history was all late, since its birth had come first.

## The design

`shoal mqtt` is a client of both sides, and keeps no readings on disk. It turns messages into line protocol, so quality, rejections, tokens and limits are the server's and exist once.
One post is in flight while the next is decoded. That keeps the broker's whole order, and makes the acknowledgements, which MQTT wants in order, a slice of ids.
A reading is named by its sensor and time, so a message that comes again is harmless.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which Paho | `paho.mqtt.golang` speaks 3.1.1, `paho.golang` only 5 | 5. Only there can a client widen its window. Mosquitto's default of 20 messages, each waiting for a save of 10 ms or more, would allow 2,000 a second at most (not run). A broker that turns MQTT 5 away, or hangs up, is asked again in 3.1.1, through the other library |
| Acknowledgements | Paho's manual mode | By its source, it searches all messages in flight twice for each one, and writes each acknowledgement by itself. A session whose `Ack` does nothing, and one write for a batch, take 15 lines |
| Lanes by device | Several posts in flight | Not built: one post carries a million readings a second, and acknowledgements would wait for the slowest lane anyway |
| No timestamp | Let the cluster stamp it | The subscriber stamps it. A post can then be sent again after a 503, and a burst of one sensor keeps distinct times |
| What cannot be read | Post the raw text, so that the parser refuses it | `POST /refused`. The parser's reason would have been about line protocol, and raw text can be a valid line |
| A missing table | Refuse each line | The command stops without acknowledging. The log of refused lines is bounded, so a typing error would have emptied the broker into it |
| History after a birth | Leave it to the table's rule for late readings | Live values wait after a birth until history has paused. It costs each node a second after a birth, and needs no waiver of the order |
| Unknown aliases | Keep the message until the next birth | Refused. A birth may give the aliases other meanings |

## Figures

`go test ./internal/tools/mqtt -run xxx -bench Subscriber -benchtime 4000000x`, with Mosquitto 2.0.11, three nodes and the publisher on 16 cores, QoS 1, and 1,000 devices of which a few are far busier. One run each, in readings a second:

| Readings in a message | JSON | Line protocol | Sparkplug |
| --- | --- | --- | --- |
| 1 (500,000 in all) | 45,000 | 48,000 | 50,000 |
| 10 | 420,000 | 465,000 | 485,000 |
| 100 | 1,112,000 | 993,000 | 643,000 |

With 1 or 10 readings in a message the rate is about 48,000 messages a second. With 1, Mosquitto's one thread was at 100%, and the subscriber's two goroutines took about 40% of a core between them.
So 200,000 readings a second take five or more in a message, or a faster broker. Sparkplug's figures include the second for which births wait.

`-bench Subscriber/unbounded` replaces Mosquitto with a socket that replays the messages, and ignores the window. With one reading in each, the subscriber and three nodes then took 372,000 (JSON), 412,000 and 224,000 (Sparkplug) a second,
in one run on busy cores. Through Mosquitto it was still 46,000.

## Found by the tests

Mosquitto sends a message once for each filter that it fits. The host subscribed to its `STATE` topic beside `spBv1.0/#`, and so answered a stale will twice.

An independent reading found three more. JSON's `device` and `line` keys overrode the topic, so fifty devices that each said `"device": "ESP32"` became one: the topic now wins.
A numeric `quality` beside other fields, such as a link's, was taken for a status. And the status that ends `STALE` had the metric's own time, which for an unchanged value is before the death.

Eclipse Tahu's own client, with an edge node that kept dying, found four more.

| Fault | Now |
| --- | --- |
| Only the connection that saw a death ended its `STALE`, so a restart left it for ever | A connection's first birth of a device always gives a status. That costs a text sensor for each metric, as the first death did anyway |
| `STALE` had the time at which the will arrived, so the statuses of values stored before that were late | It has that of the node's last message, by the node's own clock. A quiet node is thus stale from earlier than it died |
| A birth's status had the time of its value, and so conflicted with the same value in the history | Those statuses are a microsecond later |
| A second outage's history passed older live values that were held | Values are held by metric, and history takes the older ones along |

## MQTT 3.1.1

Node-RED's own broker, Aedes 1.2, has no MQTT 5. Against it, 6,000 of 6,000 messages were saved once, with the subscriber killed and started again among them.
The tests put a front before Mosquitto that turns MQTT 5 away, in either of two ways.

JSON with ten readings in a message, on 8 cores: 415,000, 417,000 and 424,000 readings a second with a window of 20,000 messages, and 320,000 with Mosquitto's default of 20 (one run).
I had expected 20,000 from that default. But the benchmark's disks are memory and nobody reads its ranges, so a save takes under a millisecond. With a lead of 20 ms, the window would be the limit.

`TestMessagesWaitForASubscriberABrokerAndAClusterThatWereAway` once lacked the 18 messages of the post during which its only node crashed. `nodetest.Crash` copies the disk and then stops the node,
and a lone node needs no peer to acknowledge in between. The test now crashes three nodes, which are cut off from each other first. The acceptance test kills a node under posts.

## Whose limit is 46,000 messages a second?

Mosquitto's. A script replaced Shoal with a subscriber that only acknowledges. Mosquitto 2.0.11's one thread was fully busy in each run, and in a profile beside Shoal, 83% of it was in the kernel: it makes a system call for each packet that it writes, and several for each that it reads.
These are messages a second, in one run each on shared cores, where Shoal got 41,000 in the second row's first case.

| | `set_tcp_nodelay true`, as in the tests | Its default |
| --- | --- | --- |
| QoS 1, and no subscriber at all | 77,000 | 158,000 |
| QoS 1 | 39,000 | 54,000 |
| The same, with clients that read only every 2 ms, and so are seldom woken | 43,000 | 61,000 |
| That with QoS 0 | 128,000 | 131,000 |

So no subscriber gets 200,000 from one Mosquitto. Reading less often would gain a tenth, and was not built.

## NaN

Python's `json.dumps` writes `NaN` and `Infinity`, and C writes `nan` and `inf`. A message that is not JSON now has those words replaced outside its strings, and is tried once more.
NaN becomes `null`, as it is no reading in an import either. An infinity may be a real overflow, so it is recorded as refused. Valid JSON pays nothing.

## What accounting for every message cost

Knowing repeats, deferring lines and following each Sparkplug status were timed together against the code before them, alternately, on 3 cores of a shared machine: `-bench Subscriber -benchtime 1000000x`, with ten readings in a message. In thousands of readings a second:

| | Before | After |
| --- | --- | --- |
| JSON | 418, 390, 378 | 391, 403, 347 |
| Sparkplug | 269, 283, 335 | 255, 254, 294 |

## The rules in detail, as of 0.6.0

### The session

NATS withholds messages for its `ack_wait`, so there an old filter stays, and is saved, until a message of QoS 1 that was left unacknowledged has come again.
