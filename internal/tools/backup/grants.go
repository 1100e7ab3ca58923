package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

func isGrant(d client.Definition) bool {
	return d.Kind == client.Setting && strings.HasPrefix(d.Statement, "GRANT ")
}

// grantedRelation returns the table or view of a grant.
func grantedRelation(grant client.Definition) string { return strings.TrimSuffix(grant.Name, ".grant") }

func hasTable(definitions []client.Definition, name string) bool {
	return slices.ContainsFunc(definitions, func(d client.Definition) bool { return isTable(d) && d.Name == name })
}

// opensOneOf reports whether a definition opens one of some tables to those who are limited to plants.
func opensOneOf(d client.Definition, tables []client.Definition) bool {
	if table, isByPlant := strings.CutSuffix(d.Name, ".by_plant"); isByPlant && d.Kind == client.Setting {
		return hasTable(tables, table)
	}
	isGranted := func(other client.Definition) bool {
		return (isTable(other) || isRollup(other)) && other.Name == grantedRelation(d)
	}
	return isGrant(d) && slices.ContainsFunc(tables, isGranted)
}

// presentAccess returns those of the cluster's definitions that open the manifest's tables.
func (m *Manifest) presentAccess(cluster []client.Definition) []client.Definition {
	return slices.DeleteFunc(slices.Clone(cluster), func(d client.Definition) bool { return !opensOneOf(d, m.Definitions) })
}

// checkPlantsKept fails if some definitions would put a small table in the place of one by device, under grants on it or on its views.
// Those showed a limited user the rows of their own plants, and would show all.
func checkPlantsKept(before, needed []client.Definition) error {
	isByDevice := func(d client.Definition) bool {
		return d.Kind != client.RowTable || readTable(d.Statement).hasDeviceKey()
	}
	for _, table := range needed {
		wasByDevice := slices.ContainsFunc(before, func(d client.Definition) bool { return isTable(d) && d.Name == table.Name && isByDevice(d) })
		if table.Kind != client.RowTable || !wasByDevice || isByDevice(table) {
			continue
		}
		// Views follow what they read.
		readers := []string{table.Name}
		for _, d := range needed {
			if len(viewsOf([]client.Definition{d}, readers)) > 0 {
				readers = append(readers, d.Name)
			} else if isGrant(d) && slices.Contains(readers, grantedRelation(d)) {
				return fmt.Errorf("the backup's %s is no table by device, so %q would show all its plants; revoke that first", client.Quote(table.Name), d.Statement)
			}
		}
	}
	return nil
}

// chooseSettings must run before the backup's accounts are added. A table that is restored over its namesake keeps the
// grants and the by_plant of that, so that none comes back after it was revoked. It returns as omitted the grants that may be a namesake's.
func (s *schemaMaker) chooseSettings(ctx context.Context, connection *pgx.Conn) (chosen []client.Definition, omitted []error, _ error) {
	for _, d := range s.manifest.Definitions {
		if d.Kind != client.Setting || d.Name == oldRetention || s.isPartial && opensOneOf(d, s.found) {
			continue
		}
		if isGrant(d) {
			if isOther, err := s.manifest.hasNamesake(ctx, connection, d); errors.Is(err, errUnknownGrantee) {
				omitted = append(omitted, fmt.Errorf("%s: %w", d.Statement, err))
				continue
			} else if err != nil {
				return nil, nil, fmt.Errorf("%s: %w", d.Name, err)
			} else if isOther {
				continue
			}
		}
		chosen = append(chosen, d)
	}
	return chosen, omitted, nil
}

// restoreSettings leaves out the grants of accounts that the cluster lacks. It returns what the cluster's version cannot store.
func restoreSettings(ctx context.Context, connection *pgx.Conn, settings []client.Definition) (omitted []error, _ error) {
	for _, d := range settings {
		_, err := connection.Exec(ctx, d.Statement)
		switch code := client.Code(err); {
		case err == nil, code == pgerrcode.UndefinedObject && isGrant(d):
		case code == pgerrcode.ObjectNotInPrerequisiteState && strings.Contains(err.Error(), "shoal upgrade finalize"):
			omitted = append(omitted, fmt.Errorf("%s: %w", d.Statement, err))
		default:
			return nil, fmt.Errorf("%s: %w", d.Name, err)
		}
	}
	return omitted, nil
}

// accounts is what shoal.export_accounts() returns.
type accounts struct {
	Users  map[string]*catalog.User
	Tokens map[string]*catalog.Token
}

var errUnknownGrantee = errors.New("the backup does not show that the cluster's account of that name is the same one")

// hasNamesake reports whether the cluster has an account under a grant's name that is not the one of the backup's cluster.
// A secret shows an account anywhere, since each is random or salted. A user's id shows it only in the same cluster.
func (m *Manifest) hasNamesake(ctx context.Context, connection *pgx.Conn, grant client.Definition) (bool, error) {
	parsed, err := pg.Parse(grant.Statement)
	if err != nil {
		return false, err
	}
	var name string
	for _, grantee := range parsed.Stmts[0].Stmt.GetGrantStmt().GetGrantees() {
		name = grantee.GetRoleSpec().GetRolename()
	}
	if name == "" {
		return false, nil
	}
	var cluster, present string
	if err := connection.QueryRow(ctx, "SELECT cluster_id, shoal.export_accounts() FROM shoal.cluster").Scan(&cluster, &present); err != nil {
		return false, err
	}
	var then, now accounts
	if err := cmp.Or(json.Unmarshal([]byte(cmp.Or(m.Accounts, "{}")), &then), json.Unmarshal([]byte(present), &now)); err != nil {
		return false, err
	}
	user, oldUser, token, oldToken := now.Users[name], then.Users[name], now.Tokens[name], then.Tokens[name]
	isSameUser := user != nil && oldUser != nil && (user.Verifier != "" && user.Verifier == oldUser.Verifier || cluster == m.Cluster && user.ID == oldUser.ID)
	isSameToken := token != nil && oldToken != nil && token.Hash == oldToken.Hash
	switch {
	case (user == nil || isSameUser) && (token == nil || isSameToken):
		return false, nil
	case m.Accounts == "" || cluster != m.Cluster:
		return false, errUnknownGrantee
	}
	return true, nil
}
