# A sensor with millions of deleted runs kept its range from getting a new replica

**Found by** a review of the last release.

**How it showed.** After many scattered `DELETE`s of one noisy sensor, a move never ended, and nothing said why. Long before that, each `DELETE` took a gigabyte.

**Cause.** A sensor's tombstones are one row, which nothing bounded. A snapshot put a row in one chunk, and one of over 64 MiB cannot be sent.

**Fix.** A snapshot sends any chunk of over 2 MiB in parts, whatever record made it large, so rows that exist already can move too. A `DELETE` that would take a
sensor past a million runs is refused with `54000`, before it is proposed. One that joins runs is always taken. After a deletion, a `Reclaim` drops the runs that have expired.

**Tests.** `TestASnapshotSendsALargeRowInParts`, `TestASensorsDeletedRunsAreBounded`.

**On the way.** A bound in `Apply` would make replicas disagree on an entry that some applied before the upgrade.

**Cost.** The new limit, and a new record in snapshots. At the limit, a correction or a repeated reading of that sensor still decodes a row of about 10 MB.
