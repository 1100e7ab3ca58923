# A retention policy merged with its database

**How it showed.** `/write?db=prod&rp=test` was saved among the readings of `prod`, though `bucket=prod/test` was refused.

**Cause.** Nothing read `rp`.

**Fix.** The name is `db/rp`. The policies `autogen` and `default` are the bare name, in both spellings.

**Test.** `TestARetentionPolicyIsPartOfABucketsName`.
