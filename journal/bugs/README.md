# The bugs of 0.7.0

Each note says how a bug showed, its cause, the fix and its test. These were found after 0.6.0. [Those of 0.6.0](0.6.0.md) and [earlier ones](earlier.md) have indexes of their own.

## Queries and limits


## Requests, locks and feeds


## Definitions and access


## Replication and recovery


## Backups and buckets


## Connectors and imports

