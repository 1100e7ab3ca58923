package pgcatalog

import (
	"cmp"
	"regexp"
	"strings"

	"shoal/internal/values/types"
)

const grantColumns = "grantor name=" + Owner + ", grantee name, " + tableNameColumns + "privilege_type varchar=SELECT, is_grantable varchar=NO, with_hierarchy varchar=YES"

func grantRows(o *Objects, _ Session, add func(row)) {
	for _, r := range o.relations {
		for _, name := range o.catalog.ReaderNames(r.readers) {
			add(row{"grantee": cmp.Or(name, "PUBLIC"), "table_schema": r.schema, "table_name": r.name})
		}
	}
}

var plainGrantee = regexp.MustCompile(`^\w*$`)

// accessList is pg_class.relacl, which is NULL for a relation with no grants.
func (o *Objects) accessList(r *relation) types.Value {
	items := []string{Owner + "=arwdDxt/" + Owner}
	for _, name := range o.catalog.ReaderNames(r.readers) {
		if !plainGrantee.MatchString(name) {
			name = `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
		}
		items = append(items, name+"=r/"+Owner)
	}
	if len(items) == 1 {
		return types.Null()
	}
	return types.NewTextArray(items)
}
