# A request was told to wait for its own memory

**Found by** a model that ran 20 kinds of summary, Parquet export and account function at three oversized inputs each, on a node of 512 MiB. The node stayed under 600 MiB, every statement ended by its timeout, and small queries went on.

**How it showed.** A Parquet export of values of 96 kB got `53000`, "try again", on an idle node, every time.

**Cause.** The statement's other reservations counted as other work.

**Fix.** All of a session's reservations count as its own, so that is `54000`.

**Tests.** `TestARequestIsNotAdvisedToWaitForItself`.

**Cost.** None.
