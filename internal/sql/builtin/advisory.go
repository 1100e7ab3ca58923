package builtin

import (
	"fmt"
	"strings"

	"shoal/internal/values/types"
)

// Advisor is the Session of a statement that can take advisory locks, each of which is named by its numbers.
type Advisor interface {
	LockAdvisory(key string, waits, forTransaction bool) (taken bool, err error)
	UnlockAdvisory(key string) (held bool)
	UnlockAllAdvisory()
}

func advisoryFunctions() []*definition {
	all := []*definition{env0("pg_advisory_unlock_all() void", func(env *Env) string {
		// Release 0.5.0 may put it in a fragment, where there is no session.
		if session, ok := env.Session.(Advisor); ok {
			session.UnlockAllAdvisory()
		}
		return ""
	}).needingSession(Volatile)}
	for _, args := range [...]string{"int8", "int4, int4"} {
		for name, result := range map[string]string{"advisory_lock": "void", "advisory_xact_lock": "void", "try_advisory_lock": "bool", "try_advisory_xact_lock": "bool", "advisory_unlock": "bool"} {
			all = append(all, rowwise(fmt.Sprintf("pg_%s(%s) %s", name, args, result), func(env *Env, numbers []types.Value) (types.Value, error) {
				session, key := env.Session.(Advisor), fmt.Sprint(numbers)
				if name == "advisory_unlock" {
					return types.NewBool(session.UnlockAdvisory(key)), nil
				}
				taken, err := session.LockAdvisory(key, result == "void", strings.Contains(name, "xact"))
				if result == "void" {
					return types.NewText(""), err
				}
				return types.NewBool(taken), err
			}).needingSession(Volatile))
		}
	}
	return all
}
