# An import saved bad readings whose quality fitted no heading

**How it showed.** Under `Flow (l/s),Flow Quality`, the row `-9999,Bad` was saved as good.

**Found by** a model that tested imports and exports of files.

**Cause.** A column of qualities whose sensor was not found became a sensor. One that was tied to the time or to a name spoke of nothing.

**Fix.** Such a column is watched, and a bad quality in it refuses the file. No looser matching of headings was added.

**Test.** `TestABadStatusOfNoKnownSensorRefusesTheFile`.

**Cost.** A sensor such as `Air Quality` that says `Bad` needs `--sensor-columns`.
