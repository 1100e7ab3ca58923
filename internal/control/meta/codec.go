package meta

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// Commands are CBOR, in which a field that this program does not know is an error. Skipping it would make replicas differ.
// So a field that a later release adds is tagged omitzero, and stays zero until the cluster's version allows it.
// Keys are not UTF-8, so strings travel as bytes.
var (
	commandEncoding = must(cbor.EncOptions{String: cbor.StringToByteString, Time: cbor.TimeRFC3339Nano, Sort: cbor.SortCoreDeterministic}.EncMode())
	commandDecoding = must(cbor.DecOptions{
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField, ByteStringToString: cbor.ByteStringToStringAllowed, FieldNameByteString: cbor.FieldNameByteStringAllowed,
		ByteStringToTime: cbor.ByteStringToTimeAllowed, MaxArrayElements: math.MaxInt32,
	}.DecMode())
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprint("BUG: ", err))
	}
	return value
}

func encodeCommand(c command) []byte {
	return append([]byte{formatVersion}, must(commandEncoding.Marshal(c))...)
}

func decodeCommand(entry []byte) (c command, err error) {
	switch {
	case len(entry) == 0 || entry[0] < oldestFormat || entry[0] > formatVersion:
		err = fmt.Errorf("it is of no format from %d to %d", oldestFormat, formatVersion)
	case entry[0] <= lastGobFormat:
		c, err = wire.Decode[command](entry[1:])
	default:
		err = commandDecoding.Unmarshal(entry[1:], &c)
	}
	if err != nil {
		return command{}, fmt.Errorf("shoal %v cannot read a meta command: %w", version.Own(), err)
	}
	return c, nil
}
