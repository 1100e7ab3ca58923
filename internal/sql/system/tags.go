package system

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// mapTags gives a token the templates of a plant, a line and a device, and a table. With none, it takes them away.
func mapTags(s Session, args []types.Value) (types.Value, error) {
	var tags *catalog.TagMap
	if len(args) > 1 {
		tags = &catalog.TagMap{Table: catalog.ReadingsTable}
		for i := range tags.Names {
			tags.Names[i] = catalog.Template(strings.Clone(args[1+i].Text()))
			if err := cmp.Or(keys.CheckNames(args[1+i].Text()), tags.Names[i].Check()); err != nil {
				return invalid("%v", err)
			}
		}
	}
	if len(args) > 1+catalog.DeviceKeyLength {
		tags.Table = strings.Clone(args[len(args)-1].Text())
	}
	if tags != nil {
		if err := checkCommitted(s, "map_tags", `"`+strings.ReplaceAll(tags.Table, `"`, `""`)+`"`); err != nil {
			return types.Value{}, err
		}
	}
	return types.NewBool(true), s.ChangeCatalog(func(c *catalog.Catalog) error {
		token := c.Tokens[args[0].Text()]
		switch {
		case token == nil:
			return sqlstate.Errorf(pgerrcode.UndefinedObject, "token %q does not exist", args[0].Text())
		case tags != nil && (c.Tables[tags.Table] == nil || c.Tables[tags.Table].Kind != catalog.SeriesTable):
			return sqlstate.Errorf(pgerrcode.UndefinedTable, "no table of readings is named %q", tags.Table)
		}
		token.SetTags(tags)
		return nil
	})
}

func tagMaps() *View {
	type token = *catalog.Token
	return newView(catalog.AdminRole, func(s Session) (list []token, _ error) {
		all := s.Catalog().Tokens
		for _, name := range slices.Sorted(maps.Keys(all)) {
			if all[name].Tags != nil {
				list = append(list, all[name])
			}
		}
		return list, nil
	},
		text("token", func(t token) string { return t.Name }),
		text("plant", func(t token) string { return string(t.Tags.Names[catalog.PlantColumn]) }),
		text("line", func(t token) string { return string(t.Tags.Names[catalog.LineColumn]) }),
		text("device", func(t token) string { return string(t.Tags.Names[catalog.DeviceColumn]) }),
		text("table_name", func(t token) string { return t.Tags.Table }),
	)
}
