package auth

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/xdg-go/scram"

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
		if _, got, err := checker.Check(t.Context(), step.catalog, step.name, step.password); err != nil || got != step.want {
			t.Errorf("%s with %q: got %v", step.name, step.password, got)
		}
	}
}

func TestTokenIsCheckedByItsHash(t *testing.T) {
	secret, hash := NewToken()
	c := &catalog.Catalog{Tokens: map[string]*catalog.Token{"gw": {Name: "gw", Role: catalog.WriteRole, Hash: hash}}}
	if who, ok := CheckToken(c, secret); !ok || !reflect.DeepEqual(who, Identity{Name: "gw", Role: catalog.WriteRole, Token: true}) {
		t.Errorf("the secret gave %v, %v", who, ok)
	}
	if _, ok := CheckToken(c, hash); ok {
		t.Error("the stored hash works as a token")
	}
}

func TestAPasswordIsPreparedAsLibpqPreparesIt(t *testing.T) {
	for password, prepared := range map[string]string{
		"pa\u0308ss": "p\u00e4ss", "a\u00a0b": "a b", "a\u200bb": "a b", "a\u00adb": "ab", "a\u1806b": "ab", "\ufb01": "fi",
		"a" + strings.Repeat("\u0301", 31) + "\u0323": "\u1ea1" + strings.Repeat("\u0301", 31),
		"\u00ad": "\u00ad", "\U0001f130": "\U0001f130", "\u1d2cb": "\u1d2cb", "a\u0340": "a\u0340", "\u05e9\u00a01": "\u05e9\u00a01", "\xff\u00a0": "\xff\u00a0",
	} {
		verifier := NewVerifier(password)
		stored, _ := ParseVerifier(verifier)
		client, _ := scram.SHA256.NewClientUnprepped("", prepared, "")
		if want, _ := client.GetStoredCredentialsWithError(stored.KeyFactors); !bytes.Equal(stored.StoredKey, want.StoredKey) || !verifies(verifier, password) {
			t.Errorf("%+q was not taken as %+q", password, prepared)
		}
	}
}

func TestAVerifierOfAnEarlierReleaseStillMatches(t *testing.T) {
	const password = "a\u200bb"
	if earlier := NewVerifier("ab"); !verifies(earlier, password) || verifies(earlier, "a b") {
		t.Errorf("%+q was stored as ab, which only it and ab must match", password)
	}
}
