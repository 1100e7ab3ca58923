package types

import (
	"encoding/hex"
	"regexp"
	"strings"
)

// UUIDBytes is the size of a uuid's binary form. Its Value is its standard text, which orders
// as those bytes do.
const UUIDBytes = 16

// uuidDigits is what PostgreSQL accepts, within braces or not.
var uuidDigits = regexp.MustCompile(`^[[:xdigit:]]{4}(-?[[:xdigit:]]{4}){7}$`)

// NewUUID returns the uuid with the given bytes.
func NewUUID(data [UUIDBytes]byte) Value { return uuidOfDigits(hex.EncodeToString(data[:])) }

func uuidOfDigits(d string) Value {
	return NewText(d[:8] + "-" + d[8:12] + "-" + d[12:16] + "-" + d[16:20] + "-" + d[20:])
}

func parseUUID(input string) (Value, error) {
	digits := input
	if strings.HasPrefix(input, "{") && strings.HasSuffix(input, "}") {
		digits = input[1 : len(input)-1]
	}
	if !uuidDigits.MatchString(digits) {
		return Value{}, invalidSyntax(UUID, input)
	}
	return uuidOfDigits(strings.ToLower(strings.ReplaceAll(digits, "-", ""))), nil
}

func appendBinaryUUID(dst []byte, v Value) []byte {
	dst, _ = hex.AppendDecode(dst, []byte(strings.ReplaceAll(v.text, "-", "")))
	return dst
}
