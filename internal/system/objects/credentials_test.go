package objects

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAProfileIsFoundInEitherOfAWSsFiles(t *testing.T) {
	home := t.TempDir()
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", home)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	if err := os.Mkdir(filepath.Join(home, ".aws"), 0o700); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"config":      "[profile configured]\naws_access_key_id = from-config\naws_secret_access_key = s\n[profile keyless]\nregion = r\n",
		"credentials": "[default]\naws_access_key_id = from-credentials\naws_secret_access_key = s\n",
	} {
		if err := os.WriteFile(filepath.Join(home, ".aws", name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for profile, want := range map[string]string{"": "from-credentials", "configured": "from-config", "keyless": "there are no credentials", "missing": "there are no credentials"} {
		t.Setenv("AWS_PROFILE", profile)
		var got string
		if found, err := findCredentials(nil); err != nil {
			got = err.Error()
		} else if keys, err := found.GetWithContext(nil); err == nil {
			got = keys.AccessKeyID
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("the profile %q gave %q", profile, got)
		}
	}
}
