package pgwire

import (
	"io"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/sqlstate"
)

func (c *connection) send(message pgproto3.BackendMessage) {
	out, err := message.Encode(c.out)
	if err != nil {
		c.broken = err
		return
	}
	c.out = out
}

func (c *connection) sendError(severity string, err error) {
	c.mu.Lock()
	ending := c.terminated != nil
	c.mu.Unlock()
	if ending && severity != "FATAL" {
		// The farewell says why, and nothing may come before it.
		c.broken = io.EOF
		return
	}
	c.send(errorResponse(severity, err))
}

func errorResponse(severity string, cause error) *pgproto3.ErrorResponse {
	err := sqlstate.From(cause)
	response := &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: err.Code,
		Message: errorField(err.Message), Detail: errorField(err.Detail), Hint: errorField(err.Hint),
		TableName: err.Table, ColumnName: err.Column, ConstraintName: err.Constraint, Position: int32(err.Position), Routine: err.Routine,
	}
	if err.Table != "" {
		response.SchemaName = pgcatalog.PublicSchema
	}
	return response
}

func (c *connection) flush() error {
	if c.broken == nil && len(c.out) > 0 {
		if _, err := c.socket.Write(c.out); err != nil {
			c.broken, c.cutShort = io.EOF, true
		}
	}
	c.out, c.justBound = c.out[:0], nil
	if cap(c.out) > 4*flushBytes {
		c.out = nil
	}
	return c.broken
}

func (c *connection) sayFarewell(err error) {
	c.broken = nil
	c.sendError("FATAL", err)
	timeout := time.AfterFunc(farewellTimeout, c.raw.Break)
	defer timeout.Stop()
	if c.flush() == nil && c.in.refusedBytes > 0 {
		// Closing with input unread would reset the connection, and the client would lose the error.
		timeout.Reset(discardTimeout)
		_, _ = io.CopyN(io.Discard, c.socket, int64(c.in.refusedBytes))
	}
}
