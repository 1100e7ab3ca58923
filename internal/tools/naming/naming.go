// Package naming takes a reading's plant, line, device and sensor out of one name, such as an MQTT topic or a historian's tag.
//
// A Pattern is immutable, so any goroutine may use it.
package naming

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Parts are the names that a pattern can give, in the order of a table's columns.
var Parts = [4]string{"plant", "line", "device", "sensor"}

var placeholder = regexp.MustCompile(`\{[^{}]*\}|\*`)

// Pattern is a name with placeholders, such as "{plant}.{line}.{device}.{sensor}". A star stands for what is left out.
type Pattern struct {
	shape *regexp.Regexp
	// parts holds the position in Parts of each group of shape.
	parts     []int
	isLiteral bool
}

// Parse reads a pattern. Each placeholder takes as little as it can, so the last takes the rest.
func Parse(text string) (*Pattern, error) {
	p, shape, end := &Pattern{}, "(?s)^", 0
	for _, at := range placeholder.FindAllStringIndex(text, -1) {
		name := text[at[0]:at[1]]
		part := slices.Index(Parts[:], strings.Trim(name, "{}"))
		shape += regexp.QuoteMeta(text[end:at[0]])
		switch {
		case end == at[0] && end > 0:
			return nil, fmt.Errorf("nothing in %q shows where %s starts", text, name)
		case name == "*":
			shape += ".*?"
		case part < 0:
			return nil, fmt.Errorf("%s in %q is none of {plant}, {line}, {device} and {sensor}", name, text)
		default:
			shape, p.parts = shape+"(.+?)", append(p.parts, part)
		}
		end = at[1]
	}
	var err error
	p.isLiteral = end == 0
	p.shape, err = regexp.Compile(shape + regexp.QuoteMeta(text[end:]) + "$")
	return p, err
}

// Gives reports whether the pattern, which may be nil, has a placeholder for one of Parts.
func (p *Pattern) Gives(part int) bool { return p != nil && slices.Contains(p.parts, part) }

// Fits reports whether a name has the pattern's shape.
func (p *Pattern) Fits(name string) bool { return p.shape.MatchString(name) }

// IsLiteral reports whether only one name fits.
func (p *Pattern) IsLiteral() bool { return p.isLiteral }

// Regexp returns an expression that matches the names which fit.
func (p *Pattern) Regexp() string { return p.shape.String() }

// Split returns names with the parts that the pattern finds in a name. Those of a repeated placeholder are joined by slashes.
func (p *Pattern) Split(name string, names [4]string) (_ [4]string, fits bool) {
	found := p.shape.FindStringSubmatch(name)
	for i := 1; i < len(found); i++ {
		if part := p.parts[i-1]; slices.Contains(p.parts[:i-1], part) {
			names[part] += "/" + found[i]
		} else {
			names[part] = found[i]
		}
	}
	return names, found != nil
}
