package life

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

type testMachine struct {
	uptime, continuedAt time.Duration
	generation          uint64
}

func (m *testMachine) Uptime() time.Duration                 { return m.uptime }
func (m *testMachine) Generation() uint64                    { return m.generation }
func (m *testMachine) Continued(since, _ time.Duration) bool { return m.continuedAt >= since }

func open(memory *Memory, machine Machine, inherited ID) *Lives {
	return Open(Config{Memory: memory, Machine: machine, Inherited: Heritage{ID: inherited}, Random: rand.Uint64, Logger: slog.New(slog.DiscardHandler)})
}

func TestALifeOutlastsItsProcessAndNotItsMemory(t *testing.T) {
	memory, machine := MemoryIn(make([]byte, MemoryBytes)), &testMachine{uptime: time.Hour}
	first := open(memory, machine, 0)
	timer := PeerTimer{1, 2, 3}
	first.KeepPeerTimer(5, timer)
	born := first.Current()
	first.Vouch(born)
	machine.uptime += time.Minute
	second := open(memory, machine, 77)
	if second.Vouched() != born {
		t.Error("a restart forgot a vouch")
	}
	if second.Current() != born || second.Age() != time.Minute || second.PeerTimer(5) != timer || second.PeerTimer(5+timerSlots) != (PeerTimer{}) {
		t.Errorf("after a restart, life %x of %x is %v old, and has the timer %v", second.Current(), born, second.Age(), second.PeerTimer(5))
	}
	if open(new(Memory), machine, 0).Current() == born || open(new(Memory), machine, born).Current() != born {
		t.Error("a reboot must end a life, unless that is inherited")
	}
	if memory.version.Add(1); open(memory, machine, 0).Current() == born {
		t.Error("memory of another layout was believed")
	}
}

func TestALongStandstillEndsOneLifeUnlessASignalEndsIt(t *testing.T) {
	for _, c := range []struct {
		name              string
		length, signalled time.Duration
		ends              bool
	}{
		{"short", Standstill - time.Millisecond, 0, false},
		{"long", Standstill, 0, true},
		{"stopped and continued", time.Hour, time.Hour, false},
		{"just after another that a signal ended", time.Hour, time.Millisecond, true},
	} {
		machine := &testMachine{uptime: time.Hour}
		lives := open(new(Memory), machine, 0)
		before := lives.Current()
		machine.uptime, machine.continuedAt = machine.uptime+c.length, machine.uptime+c.signalled
		lives.StoodStill(c.length)
		after := lives.Current()
		machine.uptime += 100 * time.Microsecond
		if lives.StoodStill(c.length + 100*time.Microsecond); (after != before) != c.ends || lives.Current() != after {
			t.Errorf("%s: the lives were %x, %x and %x", c.name, before, after, lives.Current())
		}
	}
}

func TestANewGenerationEndsALifeEvenWhileTheProcessIsDown(t *testing.T) {
	page := make([]byte, os.Getpagesize())
	binary.LittleEndian.PutUint32(page, vmclockMagic)
	binary.LittleEndian.PutUint32(page[4:], uint32(len(page)))
	binary.LittleEndian.PutUint64(page[vmclockFlagsAt:], vmclockHasGeneration)
	device, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	restore := func() {
		page[vmclockGenerationAt]++
		if _, err := device.WriteAt(page, 0); err != nil {
			t.Fatal(err)
		}
	}
	restore()
	memory := new(Memory)
	lives := open(memory, openLinux(device.Name()), 0)
	first := lives.Current()
	restore()
	second := lives.Current()
	if second == first || lives.Current() != second {
		t.Errorf("the lives were %x, %x and %x", first, second, lives.Current())
	}
	if restore(); open(memory, openLinux(device.Name()), 0).Current() == second {
		t.Error("a restore went unseen while the process was down")
	}
}

func TestAProcessSeesItsSIGCONT(t *testing.T) {
	machine := openLinux(filepath.Join(t.TempDir(), "absent"))
	since := machine.Uptime()
	if machine.Continued(since, signalPatience) || machine.Generation() != 0 {
		t.Fatal("it saw what has not happened")
	}
	if err := unix.Kill(os.Getpid(), unix.SIGCONT); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); !machine.Continued(since, signalPatience); {
		if time.Now().After(deadline) {
			t.Fatal("the signal went unseen")
		}
	}
}

func TestANoteHoldsAnyLengthThatFits(t *testing.T) {
	var note Note
	for length := range MaxNoteBytes + 1 {
		want := bytes.Repeat([]byte{byte(length)}, length)
		if err := note.Write(want); err != nil || !bytes.Equal(note.Read(), want) {
			t.Fatalf("%d bytes gave %v and %v", length, note.Read(), err)
		}
	}
	if note.Write(make([]byte, MaxNoteBytes+1)) == nil || len(note.Read()) != MaxNoteBytes {
		t.Error("a note that is too long must be refused")
	}
}
