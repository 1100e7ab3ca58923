package pgcatalog

import "shoal/internal/values/types"

// Comment returns that of a relation's column, which counts from 1, or for 0 the relation's own.
func (o *Objects) Comment(oid, column int64) types.Value {
	r, name := o.relation(oid), ""
	if r == nil || column < 0 || column > int64(len(r.columns)) {
		return types.Null()
	}
	if column > 0 {
		name = r.columns[column-1].Name
	}
	if r.comments[name] == "" {
		return types.Null()
	}
	return types.NewText(r.comments[name])
}

func descriptionRows(o *Objects, _ Session, add func(row)) {
	class, _ := o.ID(types.Regclass, SystemSchema+".pg_class") // It always exists.
	for _, r := range o.relations {
		for column := 0; r.comments != nil && column <= len(r.columns); column++ {
			if comment := o.Comment(r.oid, int64(column)); !comment.IsNull() {
				add(row{"objoid": r.oid, "classoid": class, "objsubid": column, "description": comment.Text()})
			}
		}
	}
}
