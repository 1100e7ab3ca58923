package activity

import (
	"regexp"
	"strings"

	"shoal/internal/sql/auth"
)

// PasswordWord ends a text that was cut before a password.
const PasswordWord = "PASSWORD"

// hashes matches the SCRAM verifiers and the hashes of tokens that an import of accounts has, however it is quoted, and keys in a bucket's address.
var hashes = regexp.MustCompile(`SCRAM-SHA-256\$[0-9A-Za-z+/=:$]*|("Hash[\\"]+\s*:\s*[\\"]+)[0-9a-f]+|(://)[^:/@'\s]+:[^@'\s]*@`)

// WithoutHashes leaves the hashes of secrets out of a text.
func WithoutHashes(text string) string { return hashes.ReplaceAllString(text, "${1}${2}...") }

// WithoutSecrets is for a text that may not parse. It also leaves out what may be a token, and cuts the text short at
// PASSWORD, because a mistyped one is no literal.
func WithoutSecrets(text string) string {
	text = auth.WithoutLikelySecrets(WithoutHashes(text))
	for i := range len(text) - len(PasswordWord) {
		if strings.EqualFold(text[i:i+len(PasswordWord)], PasswordWord) {
			return text[:i] + PasswordWord
		}
	}
	return text
}
