package readings

import (
	"time"

	"shoal/internal/values/sqlstate"
)

// A range holds back all of a device's readings if a deletion after the command's Since may have been of some.
// They are never sent again with a later Since. Even if no command of this request has saved them, its client
// may have given up and sent them another way, and they would then come back.

// maxHeldRounds is how often in a row other corrections may void a backfill's check before its request gives up.
const maxHeldRounds = 200

// heldPause is how much longer each such round waits than the last, so that they outlast the turn of a DELETE.
const heldPause = 100 * time.Microsecond

// errHeld is for readings that may have been saved and then deleted, and for those that lose every round.
var errHeld = sqlstate.Errorf(sqlstate.Overloaded, "some of these sensors were corrected meanwhile; send the readings again")
