package node

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"shoal/internal/replication/replica"
	"shoal/internal/storage/wal"
	"shoal/internal/system/life"
)

// A trusted anchor carries a life across reboots. Its note is the log's, padded to logNoteBytes, and then the life.
// A second anchor, with keeperSuffix, has the note of the clock's record.
const logNoteBytes, keeperSuffix = 32, ".clock"

// openLife finds the node's life. It holds only once the replicas and the clock have found that their files reach its notes.
func (n *Node) openLife(isNew bool) (err error) {
	shared, file := n.openMachineMemory()
	n.token = &machineToken{file: file, memory: shared[:tokenBytes]}
	if isNew {
		clear(shared[tokenBytes:])
	}
	config := life.Config{Memory: life.MemoryIn(shared[tokenBytes:]), Machine: life.ThisMachine(), Random: rand.Uint64, Logger: n.log}
	if n.config.TrustAnchor {
		if config.Inherited, err = n.readTrustedAnchors(); err != nil {
			return err
		}
	}
	n.lives = life.Open(config)
	return nil
}

// readTrustedAnchors returns nothing if the anchor is missing, or was last written without trust.
func (n *Node) readTrustedAnchors() (inherited life.Heritage, _ error) {
	path := n.config.FS.PathJoin(n.config.AnchorDir, n.anchorName())
	note, err := wal.ReadAnchor(n.config.FS, path)
	if err != nil || len(note) != logNoteBytes+8 {
		return inherited, err
	}
	inherited.ID, inherited.LogNote = life.ID(binary.LittleEndian.Uint64(note[logNoteBytes:])), note[:logNoteBytes]
	inherited.KeeperNote, err = wal.ReadAnchor(n.config.FS, path+keeperSuffix)
	return inherited, err
}

// trustAnchor makes the anchor at path keep the node's life, and opens the clock's beside it.
func (n *Node) trustAnchor(anchor replica.Anchor, path string) (_ replica.Anchor, err error) {
	if n.keeperAnchor, err = wal.OpenAnchor(n.config.FS, path+keeperSuffix, true); err != nil {
		return nil, err
	}
	return trustedAnchor{anchor, n.lives}, nil
}

type trustedAnchor struct {
	anchor replica.Anchor
	lives  *life.Lives
}

func (a trustedAnchor) Write(note []byte) error {
	var padded [logNoteBytes + 8]byte
	copy(padded[:logNoteBytes], note)
	binary.LittleEndian.PutUint64(padded[logNoteBytes:], uint64(a.lives.Current()))
	return a.anchor.Write(padded[:])
}

// keepClockNote is first called after the replicas have started.
func (n *Node) keepClockNote(note []byte) error {
	err := n.lives.Memory.KeeperNote().Write(note)
	if n.keeperAnchor != nil {
		err = errors.Join(err, n.keeperAnchor.Write(note))
	}
	return err
}

func (n *Node) closeClock() error {
	if n.clock.Close(); n.keeperAnchor != nil {
		return n.keeperAnchor.Close()
	}
	return nil
}
