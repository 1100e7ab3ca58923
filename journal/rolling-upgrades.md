# Rolling upgrades

**Problem.** An upgrade stopped every node. Three releases called themselves 0.1.0, and a node of the wrong one only said that the clock had no majority.
Relaxing the handshake alone would have been worse: gob skips a field that it does not know, so replicas of the meta range would differ, and an edit of the catalog erased one.

## Where the cluster's version lives

| Option | Result |
| --- | --- |
| A field of the View, with a command of its own | Needs a new command, a way through recoveries, and a way for statements to read it. A node's View can lag, so a statement just after `finalize` could be refused |
| A field of the catalog | Chosen. The clock already makes every statement see each acknowledged catalog, recovery keeps the newest, and the existing command stores it. Applying that command checks the members' registered programs, so no replica consults its own |
| Advance by itself once all members are new, as etcd does | Nobody could try a release and go back |

A node's program is part of its `topology.Node`, so the code that registers a changed address registers a changed release too.
A node that goes back just as the upgrade is finalized may not have registered yet. It then stops, either at the catalog that names the version or at the first unknown field.

## Decoding strictly

| Data | Options | Choice |
| --- | --- | --- |
| Meta commands | gob cannot tell: it sends every field's name, used or not. JSON mangles keys, which are not UTF-8. Protobuf needs a second copy of a dozen types, and a generator | CBOR over the same Go types, with unknown fields as errors. gob is still read from old logs |
| The catalog | Strict for all would refuse old catalogs, whose fields have since been removed | Strict if it names a cluster version, which no old one does |

The first draft refused a cluster whose version was older than the program's oldest. That would have broken the rule that old data opens in every later release.
So such a program only refuses peers of another release: skipping a release needs a full stop, and works.

## The test

`TestUpgradeToTheNextRelease` builds the source a second time with `go build -overlay`, with the next version and a function that stores a new field of the catalog.
A build tag would have left a test's code in the product.

## Pinning the messages

| Option | Verdict |
| --- | --- |
| Build the last release from git, and run it beside this one | Reasoned. It needs the history, covers only what its traffic sends, and says little about what broke |
| An example of each message, written by hand | Reasoned. A new field would be left out of it |
| **Examples filled by reflection, the shapes of what gob, CBOR and JSON encode, and the order of constants** | Each package has one `testdata/formats` |

They pin layouts, not meanings. Payloads that a handler builds in place, such as those of a snapshot's chunks, are not covered. What a release stores is pinned by its folders in the acceptance tests.

## Not done yet

- No range has a version of its own. Nothing needs one until a release changes how a range applies or stores.
- The refusal of release 0.1.0's `shoal backup` still goes by its query's text. Without it that program exits 0 and leaves out the texts. It can go with `shoal.definitions`' part in backups.
