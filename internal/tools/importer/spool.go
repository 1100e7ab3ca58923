package importer

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/klauspost/compress/s2"
)

// spool holds text that is read twice, compressed, in a temporary file that has no name.
// The input may be a pipe, or a file that still grows.
type spool struct {
	*s2.Writer
	file *os.File
}

func newSpool() (*spool, error) {
	file, err := os.CreateTemp("", "shoal-import-")
	if err != nil {
		return nil, errNoSpool(err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errNoSpool(errors.Join(err, file.Close()))
	}
	return &spool{s2.NewWriter(file), file}, nil
}

func errNoSpool(cause error) error {
	return fmt.Errorf("the file is checked before it is saved, which takes room in the temporary folder; set TMPDIR to one that has it: %w", cause)
}

// replay ends the writing, and returns all that was written. It fails if any write did.
func (s *spool) replay() (io.Reader, error) {
	if err := s.Close(); err != nil {
		return nil, errNoSpool(err)
	}
	return s2.NewReader(io.NewSectionReader(s.file, 0, math.MaxInt64)), nil
}

func (s *spool) discard() {
	_ = s.Close()
	_ = s.file.Close()
}
