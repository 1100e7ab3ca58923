package auth

import (
	"regexp"

	"shoal/internal/values/catalog"
)

// secrets matches whatever NewSecret may have returned.
var secrets = regexp.MustCompile(`[a-z2-7]{26,}`)

// WithoutTokens leaves the secrets of a catalog's tokens out of a text. People put them where a name belongs.
func WithoutTokens(c *catalog.Catalog, text string) string {
	return secrets.ReplaceAllStringFunc(text, func(word string) string {
		if _, isToken := CheckToken(c, word); isToken {
			return "..."
		}
		return word
	})
}
