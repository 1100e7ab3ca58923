package system

import (
	"cmp"
	"math"

	"shoal/internal/sql/audit"
	"shoal/internal/sql/builtin"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// ResolveFunction returns the function that a call means. FunctionRole says who may run it.
func ResolveFunction(name string, args []types.Type, argNames []string) (*builtin.Function, error) {
	if len(argNames) > 0 {
		return nil, sqlstate.NotSupported("a named argument of %s.%s", Schema, name)
	}
	const text, id = types.Text, types.Int8
	var overloads []builtin.Signature
	var run func(Session, []types.Value) (types.Value, error)
	takesNull := false
	overload := func(result types.Type, args ...types.Type) {
		overloads = append(overloads, builtin.Signature{Args: args, Result: result})
	}
	switch name {
	case "split":
		run = split
		overload(id, text)
		overload(id, text, text)
		overload(id, text, text, text)
	case "merge":
		run = merge
		overload(types.Bool, id)
	case "move":
		run = move
		overload(types.Bool, id, id, id)
	case "drain":
		run = drain
		overload(types.Bool, id)
	case "finalize_upgrade":
		run = finalizeUpgrade
		overload(types.Int8)
	case "backfill":
		run = backfill
		overload(types.Int8, text, text)
	case "stamp":
		run = stamp
		overload(types.Int8)
	case "set_deadline":
		run, takesNull = setDeadline, true
		overload(types.Int8, types.Int8)
		overload(types.Int8, types.Int8, types.Bool)
	case "claim_archive":
		run = claimArchive
		overload(types.Bool)
	case "free_expired":
		run = freeExpired
		overload(types.Timestamptz, text)
	case "resume_rollups":
		run = resumeRollups
		overload(types.Bool, text, text)
	case "create_token":
		run = createToken
		overload(text, text, text)
	case "limit_to_plants":
		run, takesNull = limitToPlants, true
		overload(types.Bool, text, types.TextArray)
	case "map_tags":
		run = mapTags
		overload(types.Bool, text)
		overload(types.Bool, text, text, text, text)
		overload(types.Bool, text, text, text, text, text)
	case "export_accounts":
		run = exportAccounts
		overload(text)
	case "import_accounts":
		run = importAccounts
		overload(types.TextArray, text)
	case "drop_token":
		run = dropToken
		overload(types.Bool, text)
	default:
		if f, found := backupFunctions[name]; found {
			run = f.run
			overload(f.result, f.args...)
		}
	}
	_, chosen, err := builtin.Choose(Schema+"."+name, overloads, args)
	if err != nil {
		return nil, err
	}
	f := builtin.NewSessionFunction(Schema+"."+name, chosen.Args, chosen.Result, func(env *builtin.Env, args []types.Value) (types.Value, error) {
		session := env.Session.(Session)
		if err := admitCall(session, name); err != nil {
			return types.Null(), err
		}
		return run(session, args)
	})
	f.Strict = !takesNull
	return f, nil
}

// admitCall confirms and audits the call of an admin's function.
func admitCall(s Session, name string) error {
	if FunctionRole(name) != catalog.AdminRole {
		return nil
	}
	if err := cmp.Or(s.ConfirmAdmin(), s.CheckCurrent(Schema+"."+name), s.CheckWanted()); err != nil {
		return err
	}
	return s.Audit(auditOf(name))
}

// auditOf returns the action of a function, or audit.None for the many steps of a backup or a restore.
func auditOf(function string) audit.Action {
	switch function {
	case "backfill", "free_expired", "resume_rollups":
		return audit.Correction
	case "create_token", "drop_token", "export_accounts", "import_accounts", "limit_to_plants", "map_tags":
		return audit.User
	case "export", "export_lines", "outline", "read_segment", "keep_segments", "write_segment", "adopt", "join_restore", "load_restore", "owns_backup", "note_backup",
		"export_claims", "import_claims", "export_moment", "start_log", "export_log", "export_log_page", "mark_moment", "owe_rules":
		return audit.None
	}
	return audit.Cluster
}

func split(s Session, args []types.Value) (types.Value, error) {
	var names []string
	for _, arg := range args {
		names = append(names, arg.Text())
	}
	if err := keys.CheckNames(names...); err != nil {
		return types.Null(), err
	}
	id, err := s.Admin().Split(s.Context(), keys.Prefix(names...).Start)
	return types.NewInt(int64(id)), err
}

func merge(s Session, args []types.Value) (types.Value, error) {
	return types.NewBool(true), s.Admin().Merge(s.Context(), topology.RangeID(args[0].Int()))
}

func move(s Session, args []types.Value) (types.Value, error) {
	return types.NewBool(true), s.Admin().Move(s.Context(), topology.RangeID(args[0].Int()), nodeID(args[1]), nodeID(args[2]))
}

func drain(s Session, args []types.Value) (types.Value, error) {
	err := s.Admin().Drain(s.Context(), nodeID(args[0]))
	if err == nil && s.Newest().HasLostIndexes() {
		s.Warn("indexes have been emptied, as they may not match the history that was kept; run REINDEX DATABASE")
	}
	return types.NewBool(true), err
}

func backfill(s Session, args []types.Value) (types.Value, error) {
	if err := cmp.Or(checkReached(s, args[0].Text()), checkCommitted(s, "backfill", args[0].Text())); err != nil {
		return types.Null(), err
	}
	moved, err := s.MoveRejected(args[0].Text(), args[1].Text())
	return types.NewInt(moved), err
}

// nodeID returns 0, which is no node's id, for a number that is out of range.
func nodeID(v types.Value) topology.NodeID {
	if v.Int() < 0 || v.Int() > math.MaxUint32 {
		return 0
	}
	return topology.NodeID(v.Int())
}
