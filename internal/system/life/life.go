// Package life tells for how long a node can prove that its disk has not been rolled back.
//
// A life is a random number in memory that outlasts the node's process, but not its machine. Beside it lie notes of
// the last writes that were synced. No image of a disk has that memory, so a node that finds its life, and files that
// reach the notes, has forgotten nothing. Any sign that the memory too was put back ends the life.
//
// Any goroutine may call Lives. Each Note has one writer at a time.
package life

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// ID names a life. It is never 0.
type ID uint64

// Standstill is how long a node may stand still, for no reason that it knows of, and keep its life.
const Standstill = 10 * time.Second

// How long to wait for a SIGCONT to reach the program once it runs again. A node that was not stopped loses that time too.
const (
	signalPatience      = 500 * time.Millisecond
	briefSignalPatience = 50 * time.Millisecond
)

// Machine is what a node can see of the machine around it.
type Machine interface {
	// Uptime is monotonic, and goes on while the process is down.
	Uptime() time.Duration
	// Generation changes when a hypervisor says that it has restored the machine. It is 0 if none would say so.
	Generation() uint64
	// Continued reports whether a SIGCONT has come since an Uptime. It may wait with some patience for one that is on its way.
	Continued(since, patience time.Duration) bool
}

// layoutVersion names the layout of Memory. A program takes any other for memory that was lost.
const layoutVersion = 1

// Memory is what a node keeps in shared memory. Stores are atomic so that they happen in order, wherever the process is killed.
type Memory struct {
	// version comes first in every layout. It is 0 while the rest is not whole.
	version, id, generation atomic.Uint64
	// born is the Uptime at which the memory was first used.
	born        atomic.Int64
	log, keeper Note
	timers      [timerSlots]timerSlot
	// vouched is the last life for which an operator has vouched. A program that does not know it leaves it alone.
	vouched atomic.Uint64
}

// MemoryBytes is the size of a Memory.
const MemoryBytes = int(unsafe.Sizeof(Memory{}))

// MemoryIn lays a Memory over MemoryBytes that are aligned to eight.
func MemoryIn(data []byte) *Memory { return (*Memory)(unsafe.Pointer(&data[:MemoryBytes][0])) }

// Config is what Lives start from.
type Config struct {
	// Memory is as the last process left it, or zero.
	Memory  *Memory
	Machine Machine
	// Inherited goes on if Memory has no life.
	Inherited Heritage
	Random    func() uint64
	Logger    *slog.Logger
}

// Heritage is a life and its notes, from a place that outlasts a reboot and is never rolled back. The zero value is none.
type Heritage struct {
	ID                  ID
	LogNote, KeeperNote []byte
}

// Lives follows a node from one life to the next.
type Lives struct {
	Config
	// mu orders the ends of lives. renewedAt is the Uptime of the last.
	mu        sync.Mutex
	renewedAt time.Duration
}

// Open goes on with the life in the memory, or begins one.
func Open(config Config) *Lives {
	l, m := &Lives{Config: config}, config.Memory
	if m.version.Load() != layoutVersion {
		m.version.Store(0)
		*m = Memory{}
		m.born.Store(int64(l.Machine.Uptime()))
		m.generation.Store(l.Machine.Generation())
		m.id.Store(l.Random() | 1)
		if from := l.Inherited; from.ID != 0 && m.log.Write(from.LogNote) == nil && m.keeper.Write(from.KeeperNote) == nil {
			m.id.Store(uint64(from.ID))
		}
		m.version.Store(layoutVersion)
	}
	return l
}

// Current never returns a life that has ended.
func (l *Lives) Current() ID {
	if m := l.Memory; l.Machine.Generation() != m.generation.Load() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if generation := l.Machine.Generation(); generation != m.generation.Load() {
			l.renewLocked("the hypervisor says that it has restored this machine")
			m.generation.Store(generation)
		}
	}
	return ID(l.Memory.id.Load())
}

// Renew ends the present life.
func (l *Lives) Renew(why string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.renewLocked(why)
}

func (l *Lives) renewLocked(why string) {
	l.Memory.id.Store(l.Random() | 1)
	l.renewedAt = l.Machine.Uptime()
	l.Logger.Warn("this node cannot prove that its disk is current, so it counts for less until its peers have confirmed that", "reason", why)
}

// Vouch keeps an operator's word that the disk was not rolled back before a life, for as long as that life lasts.
func (l *Lives) Vouch(id ID) { l.Memory.vouched.Store(uint64(id)) }

// Vouched returns the last life that Vouch was given, or 0.
func (l *Lives) Vouched() ID { return ID(l.Memory.vouched.Load()) }

// StoodStill takes the time for which a part of the node has not run, before that part does anything else.
// A machine that is put back with its memory, and has its timer put forward, sees no more than that.
func (l *Lives) StoodStill(length time.Duration) {
	if length < Standstill {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// Each part reports the same standstill, some a little later than others.
	if late := l.Machine.Uptime() - length/2; l.renewedAt < late && !l.Machine.Continued(late, signalPatience) {
		l.renewLocked(fmt.Sprintf("it stood still for %v, as a machine does that is restored with its memory", length.Round(time.Second)))
	}
}

// WasStopped reports whether a signal has ended a standstill of some length that is just over. It was then no restore.
func (l *Lives) WasStopped(length time.Duration) bool {
	return l.Machine.Continued(l.Machine.Uptime()-length/2, briefSignalPatience)
}

// Age is how long the memory has been in use. Unlike a process's timer, it lets peers compare times across a restart.
func (l *Lives) Age() time.Duration { return l.Machine.Uptime() - time.Duration(l.Memory.born.Load()) }

// LogNote says how far the node's log has been synced.
func (m *Memory) LogNote() *Note { return &m.log }

// KeeperNote says the same of the clock's record.
func (m *Memory) KeeperNote() *Note { return &m.keeper }

// MaxNoteBytes is the size of the longest note.
const MaxNoteBytes = 8*noteWords - 1

const noteWords = 7

// Note holds a few bytes. A new note is written beside the old one, which current then leaves.
type Note struct {
	current atomic.Uint64
	// The first byte of each is its length.
	versions [2][noteWords]atomic.Uint64
}

// Write replaces the note.
func (n *Note) Write(note []byte) error {
	var data [8 * noteWords]byte
	if data[0] = byte(len(note)); copy(data[1:], note) < len(note) {
		return fmt.Errorf("a note of %d bytes is too large for shared memory", len(note))
	}
	next := n.current.Load() + 1
	for i := range len(note)/8 + 1 {
		n.versions[next%2][i].Store(binary.LittleEndian.Uint64(data[8*i:]))
	}
	n.current.Store(next)
	return nil
}

// Read returns nil if no note has been written.
func (n *Note) Read() []byte {
	var data []byte
	for i := range noteWords {
		data = binary.LittleEndian.AppendUint64(data, n.versions[n.current.Load()%2][i].Load())
	}
	if length := int(data[0]); length > 0 && length <= MaxNoteBytes {
		return data[1 : 1+length]
	}
	return nil
}
