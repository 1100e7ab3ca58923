package backend

import (
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const noLoan = "have no room to keep the old versions of so many rows"

// ErrNoLoan refuses a change of rows that some nodes' disks cannot take beside those of the last seconds.
func ErrNoLoan(nodes []topology.NodeID) *sqlstate.Error {
	err := sqlstate.Errorf(pgerrcode.DiskFull, "the disks of nodes %v "+noLoan, nodes)
	err.Hint = "Change or delete fewer rows at a time. Their room comes back a few minutes later. TRUNCATE and DROP TABLE need none."
	return err
}

// IsNoLoan reports whether an error is an ErrNoLoan, of this node or another.
func IsNoLoan(err error) bool {
	return sqlstate.Is(err, pgerrcode.DiskFull) && strings.HasSuffix(sqlstate.From(err).Message, noLoan)
}
