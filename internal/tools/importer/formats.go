package importer

import (
	"errors"
	"fmt"
	"regexp"
	"unicode/utf8"
)

// otherFormats are those that people try by mistake. A pattern matches the file's first bytes, in hexadecimal.
var otherFormats = []struct {
	start  *regexp.Regexp
	advice string
}{
	{regexp.MustCompile(`^504b0304`), "a workbook or a zip archive; save each sheet as CSV, or unpack the archive"},
	{regexp.MustCompile(`^50415231[01]`), "Parquet within gzip; unpack it first"},
	{regexp.MustCompile(`^d0cf11e0`), "a workbook; save each sheet as CSV"},
	{regexp.MustCompile(`^(28b52ffd|fd377a58|425a683.314159|377abcaf)`), "compressed, but not with gzip; unpack it first"},
}

// jsonStart matches an object, or an array of them, up to the end of its first key.
var jsonStart = regexp.MustCompile(`^[\s\[]*\{\s*"[^"]*"\s*:`)

// checkFormat fails for a file that is no text.
func checkFormat(sample []byte) error {
	for _, format := range otherFormats {
		if format.start.MatchString(fmt.Sprintf("%.8x", sample)) {
			return fmt.Errorf("the file is %s", format.advice)
		}
	}
	if !utf8.Valid(sample) {
		return errors.New("the file is not UTF-8; name its encoding, such as --encoding windows-1252")
	}
	return nil
}
