package client

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/text/secure/precis"

	"shoal/internal/sql/auth"
)

// SettlePassword puts config's password in the form that the cluster has stored, since pgx prepares passwords by
// other rules than libpq and the nodes. Where that may be an earlier release's form, it logs in to find out.
func SettlePassword(ctx context.Context, config *pgconn.Config) error {
	forms := auth.Forms(config.Password)
	var refusal, unsendable error
	for _, form := range forms {
		var exact bool
		if config.Password, exact = verbatim(form); !exact {
			unsendable = errUnsendable
			continue
		}
		if len(forms) == 1 {
			return nil
		}
		connection, err := pgconn.ConnectConfig(ctx, config)
		if err == nil {
			return connection.Close(ctx)
		}
		if refusal = err; Code(err) != pgerrcode.InvalidPassword {
			return err
		}
	}
	return errors.Join(refusal, unsendable)
}

var errUnsendable = errors.New("the shoal commands cannot send this password, which has exactly 64 bytes and is not valid under SASLprep; set a longer or shorter one")

// verbatim returns what pgx must be given for SCRAM to use just these bytes, if there is such a text. pgx changes no password
// that has a zero byte. SCRAM uses the password as an HMAC key, which is hashed if longer than a block, and padded with zeros.
func verbatim(password string) (_ string, exact bool) {
	switch prepared, err := precis.OpaqueString.String(password); {
	case err != nil || prepared == password:
		return password, true
	case len(password) > sha256.BlockSize:
		key := sha256.Sum256([]byte(password))
		return string(key[:]) + "\x00", true
	case len(password) < sha256.BlockSize:
		return password + "\x00", true
	}
	return password, false
}
