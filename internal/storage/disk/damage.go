package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

// SectorFS marks a bad sector as ErrDamaged.
type SectorFS struct{ vfs.FS }

// Open implements vfs.FS.
func (f SectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return durable.Open(f.FS, name, ErrDamaged, options...)
}

// Stat implements vfs.FS.
func (f SectorFS) Stat(name string) (vfs.FileInfo, error) {
	return durable.Insist(f.FS, name, ErrDamaged, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

// Unwrap implements vfs.FS.
func (f SectorFS) Unwrap() vfs.FS { return f.FS }

// ErrDamaged means that stored data failed its checksum, is missing, or cannot be read. Data that
// only makes no sense is not damaged: it does so on every replica, and fails just the request.
var ErrDamaged = errors.New("stored data is damaged")

// Fail stops the store, and returns the error to report.
func (d *DB) Fail(cause error) error {
	err := fmt.Errorf("storage in %s has failed: %w", d.options.Dir, Classify(cause))
	if d.failure.CompareAndSwap(nil, &err) {
		d.options.Logger.Error("storage has failed", "error", err)
		if d.options.Failed != nil {
			d.options.Failed(err)
		}
	}
	return err
}

// ReadFailed returns the error for a failed read of the disk. Only damage stops the
// store: other causes, such as too many open files, may pass.
func (d *DB) ReadFailed(cause error) error {
	if errors.Is(Classify(cause), ErrDamaged) {
		return d.Fail(cause)
	}
	return cause
}

// Classify marks the errors that mean damage as ErrDamaged.
func Classify(err error) error {
	if !errors.Is(err, ErrDamaged) && pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// IsDamage is for reads of a database whose files nobody has checked: a table may be missing, or cut short.
func IsDamage(err error) bool {
	return errors.Is(Classify(err), ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// asDamage marks what IsDamage knows.
func asDamage(err error) error {
	if IsDamage(err) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// notDamage keeps a fault of the new database from counting against the old one.
func notDamage(err error) error {
	if IsDamage(err) {
		err = errors.New(err.Error())
	}
	return fmt.Errorf("cannot write a new database: %w", err)
}
