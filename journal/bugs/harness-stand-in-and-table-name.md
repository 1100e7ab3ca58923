# Two faults of the harness itself

- The PostgreSQL stand-in's `/ready` always gave 200, so its honest run with faults failed the judge `ready`. CI does not run that test. The stand-in now gives 503 without its majority. Test: `TestPostgres`, under the tag `e2e`.
- The loads `local` and `scripts` both made a table `parts`, with different columns, so no run could have both. That of `local` has another name now. A mix of the two failed before, and passes.
