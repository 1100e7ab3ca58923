package plan

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// Fragments grow in three ways, each under the cluster version that adds it:
//
//   - A field has a tag such as `since:"7"`. Its zero value must mean what the type meant without it.
//   - A node or an expression is appended to wireTypes.
//   - A function has builtin.Function.Since.
//
// A fragment has the format of the newest of these that it uses, so one that uses none stays byte for byte
// what older nodes read. A rule that merely speeds a query up asks for the cluster's version first.

// firstVersion is that of all which names none.
const firstVersion = version.V6

// formatOf returns a fragment's first byte.
func formatOf(cluster version.Cluster) byte {
	const firstFormat = 5
	if cluster == firstVersion {
		return firstFormat
	}
	return byte(cluster)
}

type wireType struct {
	reflect.Type
	since version.Cluster
}

// wireTypes numbers the nodes and expressions that a fragment can hold, from 1.
var wireTypes = slices.Concat(
	addedIn(firstVersion,
		Column{}, Const{}, Param{}, &Call{}, &Relabel{}, &Compare{}, &And{}, &Or{}, &Not{}, &IsNull{}, &In{},
		&Quantified{}, &Case{}, &Coalesce{}, &Array{}, &Subquery{}, KeyName{},
		&Values{}, &FunctionScan{}, &Filter{}, &Project{}, &Join{}, &Aggregate{}, &DistinctOn{}, &Window{}, &Sort{},
		&Limit{}, &SetOp{}, &GapFill{}, &Shipped{}, &EachBatch{}, &RowScan{}, &ReadingScan{}, &SummaryScan{}, &RollupScan{},
	),
)

func addedIn(since version.Cluster, samples ...any) []wireType {
	return Map(samples, func(sample any) wireType { return wireType{reflect.TypeOf(sample), since} })
}

// knownFields maps a struct's reflect.Type to its fieldVersions.
var knownFields sync.Map

// fieldVersions returns the version that added each of a struct's fields.
func fieldVersions(t reflect.Type) []version.Cluster {
	if known, ok := knownFields.Load(t); ok {
		return known.([]version.Cluster)
	}
	var versions []version.Cluster
	for field := range t.Fields() {
		since := firstVersion
		if tag, ok := field.Tag.Lookup("since"); ok {
			number, err := strconv.ParseUint(tag, 10, 8)
			if err != nil {
				panic(fmt.Sprintf("BUG: %s.%s has the version %q", t, field.Name, tag))
			}
			since = version.Cluster(number)
		}
		versions = append(versions, since)
	}
	knownFields.Store(t, versions)
	return versions
}

func isUnset(v reflect.Value) bool { return v.IsZero() || v.Kind() == reflect.Slice && v.Len() == 0 }

// CheckVersion fails if some node of a cluster at the given version may be unable to run a fragment of an optimized plan.
func CheckVersion(root Node, cluster version.Cluster) (err error) {
	if cluster >= version.Own().Newest {
		return nil
	}
	Visitor{Node: func(n Node) {
		if gather, ok := n.(*Gather); ok && gather.Fragment.Needs() > max(cluster, firstVersion) {
			err = sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState,
				"this query uses something that is new in shoal %v, so it can run only after `shoal upgrade finalize`", version.Own())
		}
	}}.WalkNode(root)
	return err
}
