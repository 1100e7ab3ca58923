package auth

import (
	"regexp"

	"shoal/internal/values/catalog"
)

// secrets matches whatever NewSecret may have returned, and the first admin's secrets, which are in capitals.
var secrets = regexp.MustCompile(`[a-z2-7]{26,}|[A-Z2-7]{26,}`)

var secretLength = len(NewSecret())

// WithoutTokens leaves the secrets of a catalog's tokens out of a text. People put them where a name belongs.
func WithoutTokens(c *catalog.Catalog, text string) string {
	return secrets.ReplaceAllStringFunc(text, func(word string) string {
		if _, isToken := CheckToken(c, word); isToken {
			return "..."
		}
		return word
	})
}

// WithoutLikelySecrets leaves out every word that NewSecret may have made. It is not for the audit log, in which nobody may hide a name.
func WithoutLikelySecrets(text string) string {
	return secrets.ReplaceAllStringFunc(text, func(word string) string {
		if len(word) == secretLength {
			return "..."
		}
		return word
	})
}
