package cli

import "github.com/dustin/go-humanize"

// byteSize is a flag that takes a size such as 512MiB.
type byteSize int64

func (s *byteSize) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	*s = byteSize(bytes)
	return err
}

func (s *byteSize) String() string {
	if *s == 0 {
		return ""
	}
	return humanize.IBytes(uint64(*s))
}

func (*byteSize) Type() string { return "size" }
