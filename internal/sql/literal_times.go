package sql

import (
	"cmp"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/values/types"
)

// moment gives their meaning to 'today', and to a time that has no offset.
type moment struct {
	now  int64
	zone *types.Zone
}

// fixTimes makes the times in a statement's text mean at every run what they do now, as in PostgreSQL.
func (x *execution) fixTimes(p *Prepared) (err error) {
	p.written = moment{cmp.Or(x.session.transaction.started, x.snapshot.Now), x.session.Zone()}
	// Only the first row of a long INSERT has been planned.
	if p.rows != nil && builtin.NamesThePresent(p.source.Text) || p.rows == nil && p.statement.literals.NameThePresent(p.source) {
		p.written.now, err = x.session.Now(x.ctx)
	}
	return err
}

// appendLiterals appends the values of the running statement's lifted literals.
func (x *execution) appendLiterals(args []types.Value, literals *bind.Literals, source *parse.Statement) ([]types.Value, error) {
	running := moment{x.env.Now, x.env.Zone}
	defer func() { x.env.Now, x.env.Zone = running.now, running.zone }()
	x.env.Now, x.env.Zone = x.written.now, x.written.zone
	return literals.Append(x.session.task, args, &x.env, source)
}
