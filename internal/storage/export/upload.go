package export

import (
	"shoal/internal/storage/segment"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Upload is how far a segment has come into a cluster. It starts with only Source, and any node can go on with it.
type Upload struct {
	Source segment.Ref
	// File has a deadline once it is whole, and its Holders have synced it.
	File    segment.File
	Holders []topology.NodeID
	Offset  int64
}

// Append encodes the upload.
func (u Upload) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(u.File.Append(u.Source.Append(dst)), u.File.Deadline), len(u.Holders))
	for _, node := range u.Holders {
		dst = wire.AppendUint(dst, node)
	}
	return wire.AppendInt(dst, u.Offset)
}

// ReadUpload undoes Upload.Append.
func ReadUpload(in *wire.Reader) Upload {
	return Upload{
		segment.ReadRef(in), segment.File{Ref: segment.ReadRef(in), Deadline: topology.Stamp(in.Uint())},
		readList(in, func(in *wire.Reader) topology.NodeID { return topology.NodeID(in.Uint()) }), in.Int(),
	}
}
