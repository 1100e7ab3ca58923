package serve

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/storage/command"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// Room says which nodes are short of what. Any goroutine may call it, and it does not block.
type Room func(topology.NodeID) Shortage

// Shortage is what a node lacks. It may be out of date.
type Shortage struct {
	Memory, Disk, Down bool
	// Reserve says that a full disk has under half of its own left.
	Reserve bool
	// Spare is what is left for a large write.
	Spare backend.Room
	// Lendable is what is left for rows that are replaced, or 0 if that is not known.
	Lendable int64
	// Sensors is how many a node with full memory could still take with new replicas.
	Sensors int64
}

// A staged request stores up to stagedCopies times its weight for a while: once in the range's log, and in both
// Pebble's log and a table as Stages, as what undoes their deletion, and as what they hold.
const stagedCopies = 7

// Changed rows stay in memory until their range is saved, so a full node takes only commands below largeChangeBytes.
const largeChangeBytes = 16 << 10

// knower is the data of a range that can tell new sensors from known ones.
type knower interface {
	Knows(device []byte, table catalog.TableID, sensor string) bool
	Fits(command.Offer) bool
}

// screened is a command that a range's voters have room for.
type screened struct {
	// command is nil if nothing is left. removed holds the positions of the readings that were taken out.
	command []byte
	removed []int
}

// screen keeps from a range's log what its voters have no room for. The log's entries are applied
// whatever they take, so this is the only place to refuse them.
func (srv *Server) screen(local *replica.Local, encoded []byte) (screened, *sqlstate.Error) {
	whole := screened{command: encoded}
	if srv.config.Room == nil || local.Leader() != srv.config.Node {
		return whole, nil
	}
	noMemory, noDisk := srv.shortagesFor(local.Range, encoded)
	data, canTell := local.Data.(knower)
	if !canTell || noDisk == nil && noMemory == 0 {
		return whole, nil
	}
	// A malformed command goes on to apply, which answers for it.
	switch kind, _ := command.KindOf(encoded); kind {
	case command.Append, command.Write, command.Reject, command.Stage:
		if noDisk != nil && (kind != command.Write || !srv.freezes(encoded) || !local.Range.HasMajority(srv.hasReserve)) {
			return whole, srv.errNoDisk(local.Range, kind, noDisk)
		}
		if noMemory == 0 {
			break
		}
		if kind != command.Reject && srv.isBehind(local.Range.ID) {
			return whole, errUnsealed(pgerrcode.OutOfMemory, local.Range.ID)
		}
		if kind == command.Write && srv.freezes(encoded) {
			data = srv.lending(local.Range, data)
		}
		switch left, err := withoutNewSensors(kind, encoded, data); {
		case err == nil:
			return left, nil
		case errors.Is(err, errStatusLacksRoom):
			return whole, memory.ErrFull(uint64(noMemory))
		case errors.Is(err, command.ErrIndivisible) && kind == command.Write && srv.config.Catalog().ClusterVersion >= version.V8:
			// Nothing is logged, and its sender plans it again without these.
			unfit, _ := command.Failing(encoded, fitsWithStatus(encoded, data)) // Filter has decoded it.
			if len(unfit) > 0 {
				return screened{removed: unfit}, nil
			}
			fallthrough
		case errors.Is(err, command.ErrIndivisible):
			return whole, memory.ErrFullForBackfill()
		}
	case command.Adopt:
		if noDisk != nil {
			return whole, errDiskFull(noDisk)
		} else if adoption, err := command.DecodeAdoption(encoded); err == nil && len(adoption.Sensors) > 0 {
			return whole, memory.ErrFull(uint64(noMemory))
		}
	case command.Reveal:
		if noDisk != nil {
			return whole, srv.errNoDisk(local.Range, kind, noDisk)
		}
	case command.Commit, command.Prepare, command.Insert:
		// A commit that only frees space may need one of the engine's own rows.
		addsRow := func(m backend.Mutation) bool {
			return m.New != nil && m.Table != catalog.SequenceTable && m.Table != catalog.ReceiptTable
		}
		takesMemory := func(m backend.Mutation) bool {
			return addsRow(m) && (len(encoded) >= largeChangeBytes || !data.Knows([]byte(m.Device), 0, ""))
		}
		switch change, err := command.DecodeChange(encoded); {
		case err != nil:
		case noDisk != nil && slices.ContainsFunc(change.Mutations, addsRow):
			return whole, errDiskFull(noDisk)
		case noMemory != 0 && slices.ContainsFunc(change.Mutations, takesMemory):
			return whole, memory.ErrFull(uint64(noMemory))
		}
	default:
	}
	return whole, nil
}

// freezes reports whether a Write stores a roll-up's parts. Their readings cannot be deleted until it has.
func (srv *Server) freezes(encoded []byte) bool {
	tables := srv.config.Catalog()
	if len(tables.Freezes) == 0 {
		return false
	}
	_, others, err := command.Filter(encoded, func(o command.Offer) bool { return tables.Freezes[o.Table].Source != 0 })
	return err == nil && len(others) == 0
}

func (srv *Server) hasReserve(node topology.NodeID) bool {
	lacks := srv.config.Room(node)
	return !lacks.Reserve && !lacks.Down
}

// shortagesFor is shortages for a command. A staged one needs room for all of its request, and for those under way.
func (srv *Server) shortagesFor(r *topology.Range, encoded []byte) (noMemory topology.NodeID, noDisk []topology.NodeID) {
	if kind, _ := command.KindOf(encoded); kind != command.Stage && kind != command.Reveal {
		return srv.shortages(r, 0)
	}
	staging, _ := command.DecodeStaging(encoded) // A malformed command goes on to apply.
	srv.staged.admit(stagedRequest{staging.ID, staging.Weight, srv.now()}, func(weight int64) bool {
		noMemory, noDisk = srv.shortages(r, weight)
		return noDisk == nil
	})
	return noMemory, noDisk
}

// errStatusLacksRoom refuses a whole staged request, whose other chunks may have the values.
var errStatusLacksRoom = errors.New("a status has no room")

// withoutNewSensors takes out only the readings that need room, as a sender would repeat a refused request for ever.
func withoutNewSensors(kind command.Kind, encoded []byte, data knower) (left screened, err error) {
	switch kind {
	case command.Stage:
		var lacksStatus bool
		left.command, err = command.FilterStage(encoded, func(o command.Offer) bool {
			fits := data.Fits(o)
			lacksStatus = lacksStatus || !fits && strings.HasSuffix(o.Sensor, quality.Suffix)
			return fits
		})
		if err == nil && lacksStatus {
			err = errStatusLacksRoom
		}
	case command.Reject:
		// Rejected readings are rows, and take lasting memory only for their device.
		left.command, left.removed, err = command.Filter(encoded, func(o command.Offer) bool {
			return data.Knows(o.Device, 0, "") || string(o.Device) == string(backend.StrayHost)
		})
	default:
		left.command, left.removed, err = command.Filter(encoded, fitsWithStatus(encoded, data))
	}
	return left, err
}

// fitsWithStatus is data.Fits, but fails a sensor too if the command has a status for it that does not fit.
// A value that was saved alone could never get its status.
func fitsWithStatus(encoded []byte, data knower) command.SensorTest {
	lacksStatus := map[[2]string]bool{}
	_, _ = command.Failing(encoded, func(o command.Offer) bool { // The caller decodes it again.
		if owner, isStatus := strings.CutSuffix(o.Sensor, quality.Suffix); isStatus && !data.Fits(o) {
			lacksStatus[[2]string{string(o.Device), owner}] = true
		}
		return true
	})
	return func(o command.Offer) bool { return data.Fits(o) && !lacksStatus[[2]string{string(o.Device), o.Sensor}] }
}

// shortages returns a voter that has no memory for new sensors, or 0, and those whose disks are full, or too
// full for a staged weight, if the range has no majority without them. One full disk only costs the range that replica.
func (srv *Server) shortages(r *topology.Range, staged int64) (noMemory topology.NodeID, noDisk []topology.NodeID) {
	voters, sound := 0, 0
	for _, member := range r.Replicas {
		if !member.Role.Votes() {
			continue
		}
		voters++
		lacks := srv.config.Room(member.Node)
		if lacks.Memory {
			noMemory = member.Node
		}
		if lacks.Disk || !lacks.Spare.Holds(stagedCopies*staged, 0) {
			noDisk = append(noDisk, member.Node)
		} else if !lacks.Down {
			sound++
		}
	}
	if 2*sound > voters {
		noDisk = nil
	}
	return noMemory, noDisk
}

// errNoDisk tells full disks from those that are only too full for a staged request.
func (srv *Server) errNoDisk(r *topology.Range, kind command.Kind, nodes []topology.NodeID) *sqlstate.Error {
	if kind != command.Stage && kind != command.Reveal {
		return errDiskFull(nodes)
	}
	if _, full := srv.shortages(r, 0); full != nil {
		return errDiskFull(full)
	}
	err := sqlstate.Errorf(pgerrcode.DiskFull, "the disks of nodes %v have no room for a request of this size for one device", nodes)
	err.Hint = "Send less than 4 MiB of a device's readings at a time, or free space. Large requests of the last " + stagedLinger.String() + " count too."
	return err
}

func errDiskFull(nodes []topology.NodeID) *sqlstate.Error {
	err := sqlstate.Errorf(pgerrcode.DiskFull, "the disks of nodes %v are full, so they take no new data", nodes)
	err.Hint = "Free space by a shorter retention and shoal.free_expired, DROP TABLE, TRUNCATE or small DELETEs; or enlarge the disks, or add nodes."
	return err
}

// answer makes the result of the screened command stand for the whole.
func (s screened) answer(encoded []byte) []byte {
	if len(s.removed) == 0 {
		return encoded
	}
	result, err := command.DecodeResult(encoded)
	if err != nil || result.Status != command.Done {
		return encoded
	}
	result.Unfilter(s.removed)
	return result.Encode()
}
