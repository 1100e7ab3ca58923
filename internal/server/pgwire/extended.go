package pgwire

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/sql"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/load"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func (c *connection) parse(message *pgproto3.Parse) error {
	parameters := make([]types.Type, len(message.ParameterOIDs))
	for i, oid := range message.ParameterOIDs {
		parameters[i] = types.Type(oid)
		if oid == 0 {
			parameters[i] = types.Unknown
		}
		if !parameters[i].Valid() {
			return sqlstate.NotSupported("the type with OID %d, given for parameter $%d,", oid, i+1)
		}
	}
	if _, err := c.session.Prepare(c.statement, message.Name, message.Query, parameters); err != nil {
		return err
	}
	c.send(&pgproto3.ParseComplete{})
	return nil
}

func (c *connection) bind(message *pgproto3.Bind) error {
	statement, err := c.session.Statement(message.PreparedStatement)
	if err != nil {
		return err
	}
	name := message.DestinationPortal
	switch {
	case len(message.Parameters) != len(statement.Parameters):
		return sqlstate.Errorf(pgerrcode.ProtocolViolation, "bind message supplies %d parameters, but prepared statement %q requires %d",
			len(message.Parameters), message.PreparedStatement, len(statement.Parameters))
	case !formats(message.ParameterFormatCodes).fit(len(statement.Parameters)),
		statement.Columns != nil && !formats(message.ResultFormatCodes).fit(len(statement.Columns)):
		return sqlstate.Errorf(pgerrcode.ProtocolViolation, "bind message has format codes that do not fit the statement")
	case name != "" && c.portals[name] != nil:
		return sqlstate.Errorf(pgerrcode.DuplicateCursor, "cursor %q already exists", name)
	case len(c.portals) >= maxPortals:
		return sqlstate.Errorf(sqlstate.PastLimit, "a transaction may hold %d open portals", maxPortals)
	}
	var rounded load.RoundedIntegers
	arguments, err := c.decodeArguments(statement.Parameters, message, &rounded)
	if err != nil {
		return err
	}
	sink := resultSink{connection: c, columns: statement.Columns, formats: message.ResultFormatCodes, ofQuery: statement.IsQuery()}
	if err := c.addPortal(name, portal{statement: statement, statementName: message.PreparedStatement, arguments: arguments, rounded: rounded, sink: sink}); err != nil {
		return err
	}
	c.justBound, c.boundAt = c.portals[name], len(c.out)
	c.send(&pgproto3.BindComplete{})
	return nil
}

// settleBind follows each message. It takes back the reply to a Bind whose statement has proved stale, since
// PostgreSQL fails the Bind itself, and some drivers prepare the statement anew only then.
func (c *connection) settleBind(message pgproto3.FrontendMessage, err error) {
	switch message.(type) {
	case *pgproto3.Bind, *pgproto3.Describe:
		return
	}
	if p := c.justBound; err != nil && p != nil && sql.IsResultChanged(p.failure) {
		c.out = c.out[:c.boundAt]
	}
	c.justBound = nil
}

func (c *connection) decodeArguments(parameters []types.Type, message *pgproto3.Bind, rounded *load.RoundedIntegers) ([]types.Value, error) {
	arguments := make([]types.Value, len(parameters))
	now := func() (int64, error) { return c.session.Now(c.statement) }
	room := types.MaxExpansion
	for i, encoded := range message.Parameters {
		var err error
		switch {
		case encoded == nil:
		case formats(message.ParameterFormatCodes).of(i) == pgproto3.BinaryFormat:
			arguments[i], err = types.ParseBinary(parameters[i], encoded)
		default:
			text := c.text(encoded)
			rounded.NoteParameter(parameters[i], text)
			arguments[i], err = builtin.ParseInput(parameters[i], text, c.session.Zone(), now)
		}
		if err != nil {
			return nil, err
		}
		if room += len(encoded) - arguments[i].Expansion(); room < 0 {
			return nil, types.ErrExpansion()
		}
	}
	return arguments, nil
}

// text copies an argument. A large one goes in pieces, as the runtime cannot interrupt a copy.
func (c *connection) text(encoded []byte) string {
	if len(encoded) <= pieceBytes {
		return string(encoded)
	}
	var text strings.Builder
	text.Grow(len(encoded))
	for piece := range slices.Chunk(encoded, pieceBytes) {
		endTurn := c.session.TakeTurn(c.statement)
		text.Write(piece)
		endTurn()
	}
	return text.String()
}

func (c *connection) describe(message *pgproto3.Describe) error {
	if message.ObjectType == 'P' {
		return c.describePortal(message.Name)
	}
	statement, err := c.session.Statement(message.Name)
	if err != nil {
		return err
	}
	oids := make([]uint32, len(statement.Parameters))
	for i, parameter := range statement.Parameters {
		oids[i] = uint32(parameter)
	}
	c.send(&pgproto3.ParameterDescription{ParameterOIDs: oids})
	c.sendDescription(statement.Columns, nil)
	return nil
}

// describePortal describes a portal, or a cursor that DECLARE made.
func (c *connection) describePortal(name string) error {
	if columns := c.session.CursorColumns(name); columns != nil {
		c.sendDescription(columns, nil)
		return nil
	}
	p, err := c.portal(name)
	if err != nil {
		return err
	}
	if c.unopened == p && len(p.sink.formats) <= 1 {
		if fresh := c.session.Redescribed(c.statement, p.statement); fresh != nil {
			c.session.Release(p.statement)
			p.statement, p.sink.columns = fresh, fresh.Columns
		}
	}
	c.sendDescription(p.statement.Columns, p.sink.formats)
	return nil
}

func (c *connection) execute(message *pgproto3.Execute) error {
	name, limit := message.Portal, int(message.MaxRows)
	p, err := c.portal(name)
	if err != nil {
		return err
	}
	if (p.done || p.resume != nil) && c.session.Status() == sql.FailedTransaction {
		return sqlstate.Errorf(pgerrcode.InFailedSQLTransaction, "portal %q cannot go on in a transaction that has failed", name)
	}
	if p.done {
		if p.statement.Columns == nil {
			return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "portal %q cannot be run", name)
		}
		return p.sink.Complete(p.sink.tagForNoRows())
	}
	if c.unopened == p {
		c.unopened = nil
	}
	if err := c.openPortal(); err != nil {
		return err
	}
	return c.runPortal(p, limit)
}

func (c *connection) closeObject(message *pgproto3.Close) {
	if message.ObjectType == 'P' {
		c.closePortal(message.Name)
	} else {
		c.session.CloseStatement(message.Name)
	}
	c.send(&pgproto3.CloseComplete{})
}
