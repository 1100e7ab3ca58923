package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/activity"
	"shoal/internal/sql/parse"
	"shoal/internal/values/types"
)

const mostSourceBytes, mostParameters = 4 << 10, 20

// Source is a statement as its client sent it. It gives the texts of the statement's entries.
type Source struct {
	Statement  *parse.Statement
	Parameters []types.Value
}

func (s Source) start() string {
	return strings.TrimSpace(s.Statement.Text[:min(len(s.Statement.Text), mostSourceBytes)])
}

// text returns a statement that sets no password, with its parameters.
func (s Source) text() string {
	text := s.start()
	for i, value := range s.Parameters[:min(len(s.Parameters), mostParameters)] {
		if value.Footprint() <= mostSourceBytes {
			text += fmt.Sprintf(" -- $%d = %s", i+1, value)
		}
	}
	return activity.WithoutHashes(text)
}

// Definition returns the entry of a statement that changes the catalog, and has that command tag.
func (s Source) Definition(tree *pg.Node, tag string) (_ Action, text string) {
	options := slices.Concat(tree.GetCreateRoleStmt().GetOptions(), tree.GetAlterRoleStmt().GetOptions())
	password := slices.IndexFunc(options, func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "password" })
	// No setting is a password, but other databases have SET PASSWORD.
	switch setting := cmp.Or(tree.GetAlterRoleSetStmt().GetSetstmt(), tree.GetAlterSystemStmt().GetSetstmt()); {
	case password >= 0:
		text = s.Statement.Text[:options[password].GetDefElem().Location] + activity.PasswordWord
	case strings.Contains(strings.ToUpper(setting.GetName()), activity.PasswordWord):
		text = activity.WithoutSecrets(s.start())
	default:
		text = s.text()
	}
	switch {
	case strings.HasSuffix(tag, " ROLE"), tree.GetGrantStmt() != nil:
		return User, text
	case tag == "ALTER SYSTEM":
		return Setting, text
	}
	return Definition, text
}
