package wiretest

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// Shapes describes types that are encoded by reflection, and all that their exported fields reach.
// A function stands for its arguments and results.
func Shapes(values ...any) string {
	var text strings.Builder
	seen := map[reflect.Type]bool{}
	var visit func(reflect.Type)
	visit = func(t reflect.Type) {
		if seen[t] || isForeign(t) {
			return
		}
		seen[t] = true
		var parts []reflect.Type
		switch t.Kind() {
		case reflect.Func:
			parts = slices.AppendSeq(slices.Collect(t.Ins()), t.Outs())
		case reflect.Map:
			parts = append(parts, t.Key(), t.Elem())
		case reflect.Pointer, reflect.Slice, reflect.Array:
			parts = append(parts, t.Elem())
		case reflect.Struct:
			var fields []string
			for field := range t.Fields() {
				if field.IsExported() || field.Anonymous {
					fields, parts = append(fields, strings.TrimSpace(fmt.Sprint(field.Name, " ", field.Type, " ", field.Tag))), append(parts, field.Type)
				}
			}
			fmt.Fprintf(&text, "type %s {%s}\n", t, strings.Join(fields, "; "))
		default:
		}
		for _, part := range parts {
			visit(part)
		}
	}
	for _, value := range values {
		t, isType := value.(reflect.Type)
		if !isType {
			t = reflect.TypeOf(value)
		}
		visit(t)
	}
	return text.String()
}

// Constants describes the declarations of the package under test that hold the named constants. Most are numbered by their order.
func Constants(t *testing.T, names ...string) string {
	paths, err := filepath.Glob("*.go")
	check(t, err)
	declarations := map[string]string{}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		check(t, err)
		for _, declared := range file.Decls {
			if group, ok := declared.(*ast.GenDecl); ok && group.Tok == token.CONST {
				describeConstants(group, declarations)
			}
		}
	}
	var text strings.Builder
	for _, name := range names {
		if declarations[name] == "" {
			t.Errorf("there is no constant %s", name)
		}
		text.WriteString(declarations[name])
	}
	return text.String()
}

func describeConstants(group *ast.GenDecl, into map[string]string) {
	var names, described []string
	for _, spec := range group.Specs {
		constants := spec.(*ast.ValueSpec)
		for i, name := range constants.Names {
			names, described = append(names, name.Name), append(described, name.Name)
			if i < len(constants.Values) {
				described[len(described)-1] += " = " + types.ExprString(constants.Values[i])
			}
		}
	}
	for _, name := range names {
		into[name] = "const " + strings.Join(described, ", ") + "\n"
	}
}
