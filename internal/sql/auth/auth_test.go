package auth

import (
	"strings"
	"testing"

	"shoal/internal/values/catalog"
)

func TestChangedPasswordStopsWorking(t *testing.T) {
	withPassword := func(password string) *catalog.Catalog {
		user := &catalog.User{Name: "ops", Role: catalog.WriteRole, Verifier: NewVerifier(password)}
		if strings.Contains(user.Verifier, password) {
			t.Fatalf("verifier %q holds the password", user.Verifier)
		}
		return &catalog.Catalog{Users: map[string]*catalog.User{"ops": user}}
	}
	before, after := withPassword("first pässword"), withPassword("bell\a is not SASLprep")
	var checker PasswordChecker
	for _, step := range []struct {
		catalog        *catalog.Catalog
		name, password string
		want           bool
	}{
		{before, "ops", "first pässword", true},
		{before, "ops", "first pässword", true},
		{before, "ops", "", false},
		{before, "nobody", "first pässword", false},
		{after, "ops", "first pässword", false},
		{after, "ops", "bell\a is not SASLprep", true},
	} {
		if _, got := checker.Check(step.catalog, step.name, step.password); got != step.want {
			t.Errorf("%s with %q: got %v", step.name, step.password, got)
		}
	}
}

func TestTokenIsCheckedByItsHash(t *testing.T) {
	secret, hash := NewToken()
	c := &catalog.Catalog{Tokens: map[string]*catalog.Token{"gw": {Name: "gw", Role: catalog.WriteRole, Hash: hash}}}
	if who, ok := CheckToken(c, secret); !ok || who != (Identity{"gw", catalog.WriteRole, true}) {
		t.Errorf("the secret gave %v, %v", who, ok)
	}
	if _, ok := CheckToken(c, hash); ok {
		t.Error("the stored hash works as a token")
	}
}
