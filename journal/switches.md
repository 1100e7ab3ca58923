# Switches that are off by default

Each switch that is off by default says beside it in the code what it gains, why it is off, and when to turn it on. Most name the entry of the design that they belong to.
Before 0.6.0, all flags, environment variables, settings and options of tables were read against that rule. Thirteen had no such comment, and three named no entry.

These are plain choices, with no design behind them. None was measured.

| Switch | Why it is not the default |
| --- | --- |
| `restore --skip-verify` | A restore that finds damage only as it loads has already written tables. The first pass costs a second read of history |
| `--no-users`, of `backup` and `restore` | A restored cluster that lacks its users and tokens lets no gateway in |
| `kafka --broker-tls` | A broker's address has no scheme, unlike MQTT's, so it does not say whether the listener has TLS. `--broker-ca` and `--broker-cert` turn it on too |
| `SHOAL_TLS=on`, for `shoal local` | The nodes listen on loopback, and each client would need the cluster's authority |
| `--log-json`, `--json`, and `bench --show` and `--events` | They choose only what is printed, and people read the default |

Flags that describe an input, such as `import --date-order`, are no switches. Nor are the flags of tests.
