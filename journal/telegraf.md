# Telegraf, run for real

The first configuration in the docs was written from Telegraf's source and never run. Run, it lost three quarters of the readings as soon as one node was
a string, and half with one dead address.

Telegraf 1.40 was then built and fed from an OPC UA server: 400 numbers a second, one string, and one node whose times jump back. `outputs.file`
beside it gave the truth. With `outputs.influxdb`, and one of three nodes killed after 45 s of 150:

| | Sent | Saved | Rejected as late |
| --- | --- | --- | --- |
| Numbers | 60,623 | 60,552 | 71 |
| Strings | 60,473 | 60,402 | 71 |

What its source and the runs showed:

- `outputs.influxdb` drops a batch on any 4xx, a 401 included, but only if the body is JSON or empty. So `/write` refuses credentials in plain text, and Telegraf keeps its lines.
- Go's server answers plain HTTP on a TLS port with 400, which the other output drops. The node now answers 503 before the handshake.
- The agent rounds times to its interval by default, so a source that changes faster gives conflicts. The sample sets `precision`.
- The polling OPC UA input logs a bad node and sends nothing for it, so these runs did not cover bad quality. The tests send its status text by hand.
- `host` is left out of names so that a replaced gateway continues its sensors, but then two gateways with one copied configuration merge theirs. The sample puts a fixed `hostname` in the name.
- The server could have kept measurements apart itself, by taking any unknown one as a sensor of `readings`. A mistyped table would then be saved silently
  in the wrong place, so a processor in the configuration does it.
