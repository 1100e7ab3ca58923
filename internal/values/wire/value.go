package wire

import (
	"bytes"
	"encoding/gob"
	"fmt"
)

// Encode returns the gob encoding of a value. It is slow, and meant for rare messages
// and records, which may then gain fields without a new version.
func Encode(value any) []byte {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(value); err != nil {
		panic(fmt.Sprintf("BUG: cannot encode %T: %v", value, err))
	}
	return encoded.Bytes()
}

// Decode reads what Encode wrote.
func Decode[T any](encoded []byte) (T, error) {
	var value T
	err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&value)
	return value, err
}
