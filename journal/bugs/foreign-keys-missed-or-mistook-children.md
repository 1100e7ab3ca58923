# Foreign keys missed or mistook children

Found by a model that tested 0.6.0 (D802, D804, D808, D810, D811).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A parent of `char(6)` lost its children of `char(4)` | They were sought by the parent's padded bytes | The key is padded as the child stores it. A `bpchar` with no length is compared by its digest alone | `TestAForeignKeyFindsChildrenHoweverItsKeysArePadded` |
| `SET id = id - 1` moved a row twice | A cascade changed a column that a second key shares, whose action then took the row for another parent's | The statement remembers each such row's parent by the other key | `TestTwoCascadesThatShareAColumnMoveARowOnce` |
| `SET DEFAULT` gave all children one value | It was worked out once | Once for each row | `TestSetDefaultWorksADefaultOutForEachRow` |
| A key beside a new type found no parent | Rows were stored again before the parent's index was filled | Indexes come first | `TestAForeignKeyBesideANewTypeFindsItsParents` |
| A slow deletion left orphans under a key that was dropped and added again | The rules compared equal | `ForeignKey.Rewrites` starts at random, which needs no new format | `TestADeletionThatBeganBeforeAForeignKeyWasAddedAgainLeavesNoOrphan` |

The first idea for cascades was to match all children by their values before the statement. That loses the children of a parent that two actions change in turn, since those must follow each step.
Deletions and the other actions still go by present values, as in PostgreSQL, so that no statement deletes more than it would there.
