package pgwire

import (
	"cmp"
	"crypto/tls"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"shoal/internal/sql/audit"
	"shoal/internal/sql/auth"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const (
	loginTimeout = 30 * time.Second
	// maxLoginMessageBytes keeps a stranger from making the node allocate much.
	maxLoginMessageBytes = 10_000
	maxLoggedName        = 64
	scramMechanism       = "SCRAM-SHA-256"
)

// startUp takes a connection from its first byte to its first ReadyForQuery.
func (c *connection) startUp() error {
	defer time.AfterFunc(loginTimeout, c.raw.Break).Stop()
	c.raw.LoggingIn = true
	startup, err := c.receiveStartup()
	if err != nil {
		return err
	}
	user := startup.Parameters["user"]
	switch {
	case c.server.config.TLS != nil && c.socket == c.raw:
		return sqlstate.Errorf(pgerrcode.InvalidAuthorizationSpecification, "this node requires TLS; connect with sslmode=require or stronger")
	case user == "":
		return sqlstate.Errorf(pgerrcode.InvalidAuthorizationSpecification, "the start-up message names no user")
	}
	c.negotiateVersion(startup)
	checked, current, err := c.authenticate(user)
	if err != nil {
		return err
	}
	if closed := c.server.config.Closed; closed != nil {
		if err := closed(); err != nil {
			return sqlstate.Errorf(pgerrcode.CannotConnectNow, "%v", err)
		}
	}
	if !c.guest.TakeSeat() {
		return sqlstate.Errorf(pgerrcode.TooManyConnections, "this node has as many connections as it takes; connect to another")
	}
	start := c.server.config.Engine.NewUserSession
	if !current {
		start = c.server.config.Engine.NewUnconfirmedSession
	}
	if c.session, err = start(checked, user, startup.Parameters); err != nil {
		return err
	}
	c.session.Attach(c, c.raw.RemoteAddr().String())
	c.audit(audit.Login, user, startup.Parameters["database"])
	c.raw.Job.User, c.raw.LoggingIn = user, false
	c.raw.Waiter, c.in.held, c.portalMemory = c, c.session.Reserve(memory.Statements), c.session.Reserve(memory.Statements)
	c.send(&pgproto3.BackendKeyData{ProcessID: c.session.ProcessID(), SecretKey: c.session.CancelKey()})
	c.sendReady()
	return c.broken
}

// receiveStartup answers the requests that may come before the start-up message.
func (c *connection) receiveStartup() (*pgproto3.StartupMessage, error) {
	for c.broken == nil {
		message, err := c.nextStartup()
		if err != nil {
			return nil, sqlstate.Errorf(pgerrcode.ProtocolViolation, "this port speaks the PostgreSQL protocol: %v", err)
		}
		c.guest.NoteStep()
		switch message := message.(type) {
		case *pgproto3.StartupMessage:
			return message, nil
		case *pgproto3.CancelRequest:
			c.server.config.Engine.Cancel(c.statement, message.ProcessID, message.SecretKey)
			return nil, io.EOF
		case *pgproto3.SSLRequest:
			if c.server.config.TLS != nil && c.socket == c.raw {
				c.out = append(c.out, 'S')
				_ = c.flush()
				c.socket = tls.Server(c.raw, c.server.config.TLS)
				// This drops any plain bytes that followed the request.
				c.in = input{}
				continue
			}
		}
		c.out = append(c.out, 'N')
		_ = c.flush()
	}
	return nil, c.broken
}

// negotiateVersion tells a newer client that only protocol 3.0 is spoken.
func (c *connection) negotiateVersion(startup *pgproto3.StartupMessage) {
	var extensions []string
	for name := range startup.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
			delete(startup.Parameters, name)
		}
	}
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || len(extensions) > 0 {
		// libpq reads this field as the whole version, as PostgreSQL sends it.
		c.send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
}

// authenticate returns a catalog in which the client's password is the user's, and whether that is current.
func (c *connection) authenticate(name string) (*catalog.Catalog, bool, error) {
	refusal := sqlstate.Errorf(pgerrcode.InvalidPassword, "password authentication failed for user %q", name)
	known, current := auth.CurrentCatalog(c.statement, c.server.config.Reader, c.server.config.Schema)
	if !current {
		refusal = sqlstate.Errorf(pgerrcode.CannotConnectNow, auth.Unconfirmed)
	}
	user := cmp.Or(known.Users[name], new(catalog.User))
	stored, err := auth.ParseVerifier(user.Verifier)
	if err != nil {
		stored = auth.Decoy(c.server.decoySecret, name)
	}
	signature, proven := c.converse(stored)
	if proven {
		// The client may have taken its time, and the password have been changed meanwhile.
		known, current = auth.CurrentCatalog(c.statement, c.server.config.Reader, c.server.config.Schema)
		if now := known.Users[name]; now != nil && now.ID == user.ID && now.Verifier == user.Verifier {
			c.send(&pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
			c.send(&pgproto3.AuthenticationOk{})
			return known, current, nil
		}
	}
	if c.broken == nil {
		c.server.config.Log.Warn("a login failed", "user", auth.WithoutLikelySecrets(name[:min(len(name), maxLoggedName)]), "client", c.raw.RemoteAddr())
		c.audit(audit.LoginFailed, name, "")
	}
	return nil, false, refusal
}

// audit notes an unusual name of the database, so that an admin can find who still needs it.
func (c *connection) audit(action audit.Action, user, database string) {
	text := "SQL"
	if database != "" && database != user && !pgcatalog.IsDatabase(database) {
		text += ", database " + database
	}
	c.server.config.Audit.Attempt(audit.Entry{Action: action, Name: user, Client: c.raw.RemoteAddr().String(), Text: text})
}

// converse runs SCRAM up to its last message, which it returns if the client has proved its password.
func (c *connection) converse(stored scram.StoredCredentials) (signature string, proven bool) {
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return stored, nil })
	if err != nil {
		return "", false
	}
	conversation := server.NewConversation()

	message, err := c.challenge(new(pgproto3.SASLInitialResponse), &pgproto3.AuthenticationSASL{AuthMechanisms: []string{scramMechanism}})
	first, ok := message.(*pgproto3.SASLInitialResponse)
	if err != nil || !ok || first.AuthMechanism != scramMechanism {
		return "", false
	}
	reply, err := conversation.Step(string(first.Data))
	if err != nil {
		return "", false
	}
	message, err = c.challenge(new(pgproto3.SASLResponse), &pgproto3.AuthenticationSASLContinue{Data: []byte(reply)})
	proof, ok := message.(*pgproto3.SASLResponse)
	if err != nil || !ok {
		return "", false
	}
	signature, err = conversation.Step(string(proof.Data))
	return signature, err == nil && conversation.Valid()
}

func (c *connection) challenge(answer pgproto3.FrontendMessage, message pgproto3.BackendMessage) (pgproto3.FrontendMessage, error) {
	c.guest.NoteStep()
	c.send(message)
	if err := c.flush(); err != nil {
		return nil, err
	}
	c.in.password = answer
	return c.receive()
}
