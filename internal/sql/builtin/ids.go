package builtin

import (
	"crypto/rand"

	"shoal/internal/types"
)

// idFunctions returns the functions that make keys for new rows.
func idFunctions() []*definition {
	random := env0("gen_random_uuid() uuid", randomUUID)
	random.Volatility = Volatile
	return []*definition{random, random.alias("uuid_generate_v4"), random.alias("uuidv4")}
}

// randomUUID returns one of version 4, as RFC 9562 defines it.
func randomUUID(*Env) types.Value {
	var data [types.UUIDBytes]byte
	rand.Read(data[:])
	data[6], data[8] = data[6]&0x0f|0x40, data[8]&0x3f|0x80
	return types.NewUUID(data)
}
