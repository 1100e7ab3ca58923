// Package difftest checks Shoal's answers against PostgreSQL's. It has only tests.
//
// The same data goes into both. Written queries (testdata/queries, and the
// cookbook in docs) and seeded random ones then go to each through a real client.
// Column names, column types, rows, command tags and error codes must agree. With -postgres each random
// query is also asked through a view, and otherwise a third of them. Random regular expressions need -postgres.
//
// Queries of one device or a few are also compared with what Shoal's plain operators give.
//
// A plain run compares with digests of PostgreSQL's answers in testdata/answers.
// With -postgres, or when CI is set, it starts the server that pg_config names.
//
//	go test ./internal/sql/difftest -postgres            # show the rows that differ
//	go test ./internal/sql/difftest -postgres -seed 7    # try other random queries
//	go test ./internal/sql/difftest -postgres -readings 2000 -queries 2000
//	go test ./internal/sql/difftest -record              # after changing queries or data
package difftest
