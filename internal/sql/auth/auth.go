// Package auth makes and checks the secrets of users and tokens. The catalog
// holds only SCRAM verifiers and token hashes, never a secret. Any goroutine may
// use anything here.
package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"

	"shoal/internal/values/sqlstate"
)

// These are PostgreSQL's defaults. Clients pay the iterations at every connection.
const (
	scramIterations = 4096
	saltBytes       = 16
)

// Any user may set their own password, so what it costs to keep and to check is bounded.
const maxIterations, maxVerifierBytes, maxPasswordBytes = 1_000_000, 512, 8 << 10

var (
	errBadVerifier    = errors.New("not a SCRAM-SHA-256 verifier")
	errCostlyVerifier = sqlstate.Errorf(sqlstate.PastLimit, "a SCRAM-SHA-256 verifier can have at most %d iterations and %d bytes", maxIterations, maxVerifierBytes)
)

// VerifierOf returns what the catalog keeps of the text in a PASSWORD clause. psql's \password sends
// a verifier there, so that the password never leaves the client.
func VerifierOf(password string) (string, error) {
	if len(password) > maxPasswordBytes {
		return "", sqlstate.Errorf(sqlstate.PastLimit, "a password can have at most %d bytes", maxPasswordBytes)
	}
	_, err := ParseVerifier(password)
	if errors.Is(err, errBadVerifier) {
		return NewVerifier(password), nil
	}
	return strings.Clone(password), err
}

// NewSecret returns a random password or token that needs no quoting in a URL.
func NewSecret() string { return strings.ToLower(rand.Text()) }

// NewToken returns a new token, and the hash under which the catalog keeps it.
func NewToken() (secret, hash string) {
	secret = NewSecret()
	return secret, HashToken(secret)
}

// HashToken returns the hash under which the catalog keeps a token.
func HashToken(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// NewVerifier returns a password's SCRAM-SHA-256 verifier in PostgreSQL's text form.
func NewVerifier(password string) string {
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	stored := derive(prepare(password), scram.KeyFactors{Salt: string(salt), Iters: scramIterations})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s",
		stored.Iters, encode([]byte(stored.Salt)), encode(stored.StoredKey), encode(stored.ServerKey))
}

// ParseVerifier reads what NewVerifier, or a client such as psql, wrote. It refuses one that is
// past the limits, also if it was stored before there were any.
func ParseVerifier(verifier string) (scram.StoredCredentials, error) {
	fields := strings.FieldsFunc(verifier, func(r rune) bool { return r == '$' || r == ':' })
	if len(fields) != 5 || fields[0] != "SCRAM-SHA-256" {
		return scram.StoredCredentials{}, errBadVerifier
	}
	iterations, countErr := strconv.Atoi(fields[1])
	salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
	storedKey, storedErr := base64.StdEncoding.DecodeString(fields[3])
	serverKey, serverErr := base64.StdEncoding.DecodeString(fields[4])
	if errors.Join(countErr, saltErr, storedErr, serverErr) != nil || iterations < 1 {
		return scram.StoredCredentials{}, errBadVerifier
	}
	if iterations > maxIterations || len(verifier) > maxVerifierBytes {
		return scram.StoredCredentials{}, errCostlyVerifier
	}
	return scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: string(salt), Iters: iterations},
		StoredKey:  storedKey,
		ServerKey:  serverKey,
	}, nil
}

// verifies reports whether password is the one that verifier was made from.
func verifies(verifier, password string) bool {
	stored, err := ParseVerifier(verifier)
	return err == nil && slices.ContainsFunc(Forms(password), func(form string) bool {
		return hmac.Equal(derive(form, stored.KeyFactors).StoredKey, stored.StoredKey)
	})
}

func derive(prepared string, factors scram.KeyFactors) scram.StoredCredentials {
	client, _ := scram.SHA256.NewClientUnprepped("", prepared, "")
	stored, _ := client.GetStoredCredentialsWithError(factors) // Fails only in FIPS mode.
	return stored
}

// Decoy returns credentials that no password matches, so that a login as a missing
// user looks like one with a wrong password. They are the same for each secret and name.
func Decoy(secret, name string) scram.StoredCredentials {
	salt := sha256.Sum256([]byte(secret + name))
	return scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: string(salt[:saltBytes]), Iters: scramIterations}}
}
